// Calls the console's actions, each of which runs one command.

import { rewriteMessage } from './messages.mjs';

/** @typedef {Record<string, string[]>} Parameters */
/**
 * @template Output
 * @typedef {{exit_code: number, documents: Output[], messages: string, diff?: string}} ActionResult
 */

// The key leaves the address bar, and stays for this tab only.
if (location.hash) {
  sessionStorage.setItem('key', location.hash.slice(1));
  history.replaceState(null, '', '/');
}
// A new URL in the same tab changes only the fragment, which loads nothing.
addEventListener('hashchange', () => location.reload());

/**
 * @param {string} name
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
async function postRequest(name, parameters, signal) {
  const response = await fetch(`/api/${name}`, {
    method: 'POST',
    headers: { Authorization: `Bearer ${sessionStorage.getItem('key')}` },
    body: JSON.stringify(parameters),
    signal,
  });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  return response.json();
}

/**
 * The authorities of the console. After a failure both are assumed, so that each section shows its own error.
 * @type {{live: boolean, vault: boolean}}
 */
export const profiles = await postRequest('profiles', {}).catch(() => ({ live: true, vault: true }));

/**
 * Throws unless the command has printed a result. It may have one beside a failure, which `messages` then describes.
 * @template Output
 * @param {string} name
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<ActionResult<Output>>}
 */
export async function callAction(name, parameters = {}, signal = undefined) {
  const result = await postRequest(name, parameters, signal);
  const failure = result.documents[0]?.error?.message;
  result.messages = rewriteMessage(result.messages, name, result.command);
  if (result.exit_code !== 0 && (result.documents.length === 0 || failure)) {
    throw new Error(failure ? rewriteMessage(failure, name, result.command) : result.messages);
  }
  return result;
}

/**
 * @template Output
 * @param {string} name
 * @param {Parameters} parameters
 * @param {AbortSignal} [signal]
 * @returns {Promise<Output>}
 */
export async function getDocument(name, parameters = {}, signal = undefined) {
  return /** @type {Output} */ ((await callAction(name, parameters, signal)).documents[0]);
}

// The default --timeout of a command is 10 s.
const statusTimeoutSeconds = 15;

/**
 * Is getDocument for a status that the page polls. It fails if the console's process is silent.
 * @template Output
 * @param {string} name
 * @param {Parameters} parameters
 * @returns {Promise<Output>}
 */
export function getStatusDocument(name, parameters = {}) {
  return /** @type {Promise<Output>} */ (getDocument(name, parameters, AbortSignal.timeout(statusTimeoutSeconds * 1000))).catch((error) => {
    throw error.name === 'TimeoutError' ? new Error(`No answer within ${statusTimeoutSeconds} s.`) : error;
  });
}
