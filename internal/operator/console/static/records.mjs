// Lists events, accounts and tokens, and revokes a principal's tokens.

import { callAction, getDocument } from './api.mjs';
import { createButton, createElement, createTable, describePrincipal, render } from './dom.mjs';

/** @typedef {import('./api.mjs').Parameters} Parameters */
/**
 * @typedef {{commit_time: string | null, principal: string, principal_account?: string, operation: string, account: string, prefix?: string,
 *   token_id: string, changed_fields?: string[], added_scopes?: string[], removed_scopes?: string[], cursor: string,
 *   gap?: {shard: number, reason: string}}} WriteEvent
 */
/** @typedef {{token_id: string, account: string, state: string, scopes: string[], expire_time: string, last_use: string, last_used_time: string | null}} Token */
/** @typedef {{token_count: number, revoked_count: number, tokens: {token_id: string, account: string, issue_time: string}[]}} Revocation */

// The actions return at most this many records.
const pageSize = 200;

/**
 * @param {WriteEvent} event
 * @returns {string}
 */
function describeChange(event) {
  if (event.gap) {
    return `events of shard ${event.gap.shard} are missing: ${event.gap.reason}`;
  }
  const fields = (event.changed_fields ?? []).filter((field) => field !== 'scopes');
  return [...(event.added_scopes ?? []).map((scope) => `+${scope}`), ...(event.removed_scopes ?? []).map((scope) => `-${scope}`), ...fields].join(' ');
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildEvents(parameters) {
  /** @type {import('./api.mjs').ActionResult<WriteEvent>} */
  const { documents: events, messages } = await callAction('events', parameters);
  const rows = events.map((event) => [
    event.commit_time ?? '',
    event.operation,
    event.account || (event.prefix ?? ''),
    event.token_id || describeChange(event),
    describePrincipal(event.principal, event.principal_account),
  ]);
  const content = [createTable(['Commit time', 'Operation', 'Account', 'Token or change', 'Principal'], rows), createElement('p', 'bad', messages)];
  if (events.length >= pageSize) {
    const cursor = [events[events.length - 1].cursor];
    content.push(createButton('Next page', () => render('events', () => buildEvents({ ...parameters, cursor }))));
  }
  return content;
}

/**
 * @param {number} count
 * @returns {HTMLElement}
 */
function createLimitNote(count) {
  return createElement('p', 'hint', count >= pageSize ? `Only the first ${pageSize} are shown.` : '');
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildAccounts(parameters) {
  /** @type {{accounts: {name: string, state: string, scopes: string[], update_time: string}[]}} */
  const { accounts } = await getDocument('list-accounts', { prefix: parameters.prefix ?? [] });
  const rows = accounts.map((account) => [account.name, account.state, account.update_time, account.scopes.join(' ')]);
  return [createTable(['Account', 'State', 'Updated', 'Scopes'], rows), createLimitNote(rows.length)];
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildTokens(parameters) {
  /** @type {import('./api.mjs').ActionResult<{tokens: Token[]}>} */
  const { documents, messages } = await callAction('list-tokens', parameters.prefix ? parameters : { ...parameters, all: ['true'] });
  const rows = documents[0].tokens.map((token) => [
    token.token_id,
    token.account,
    token.state,
    token.expire_time.slice(0, 19),
    token.last_used_time?.slice(0, 19) ?? token.last_use,
    token.scopes.join(' ') || "the account's",
  ]);
  return [createTable(['Token', 'Account', 'State', 'Expires', 'Last use', 'Scopes'], rows), createLimitNote(rows.length), createElement('p', '', messages)];
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
async function revokePrincipal(parameters) {
  await callAction('revoke', { argument: parameters['issued-by'] });
  /** @type {import('./api.mjs').ActionResult<Revocation>} */
  const { documents, messages, exit_code: exitCode } = await callAction('revoke', parameters);
  const summary = `Revoked the principal and ${documents[0].revoked_count} tokens.`;
  return [createElement('p', 'good', summary), createElement('p', 'bad', exitCode === 0 ? '' : messages)];
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildRevocationPreview(parameters) {
  /** @type {import('./api.mjs').ActionResult<Revocation>} */
  const { documents, messages, exit_code: exitCode } = await callAction('revoke', { ...parameters, 'dry-run': ['true'] });
  const [principal] = parameters['issued-by'];
  const { tokens } = documents[0];
  const rows = tokens.slice(0, pageSize).map((token) => [token.token_id, token.account, token.issue_time]);
  const question = `Permanently revoke ${principal} and its ${tokens.length} tokens? No restore can undo this.`;
  return [
    createTable(['Token', 'Account', 'Issued'], rows),
    createLimitNote(rows.length),
    createElement('p', 'bad', exitCode === 0 ? '' : messages),
    principal.startsWith('token:')
      ? createButton(`Revoke the principal and ${tokens.length} tokens`, () => render('revocation', () => revokePrincipal(parameters)), question)
      : createElement('p', 'hint', "This principal is not a token. Withdraw it, and then use 'tessaly token revoke --issued-by'."),
  ];
}
