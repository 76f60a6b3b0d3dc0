// Calls the console's actions, each of which runs one command.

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

/**
 * Throws unless the command has printed a result. It may have one beside a failure, which `messages` then describes.
 * @template Output
 * @param {string} name
 * @param {Parameters} parameters
 * @returns {Promise<ActionResult<Output>>}
 */
export async function callAction(name, parameters = {}) {
  const response = await fetch(`/api/${name}`, {
    method: 'POST',
    headers: { Authorization: `Bearer ${sessionStorage.getItem('key')}` },
    body: JSON.stringify(parameters),
  });
  if (!response.ok) {
    throw new Error(await response.text());
  }
  const result = await response.json();
  if (result.exit_code !== 0 && (result.documents.length === 0 || result.documents[0].error?.message)) {
    throw new Error(result.messages);
  }
  return result;
}

/**
 * @template Output
 * @param {string} name
 * @param {Parameters} parameters
 * @returns {Promise<Output>}
 */
export async function getDocument(name, parameters = {}) {
  return /** @type {Output} */ ((await callAction(name, parameters)).documents[0]);
}
