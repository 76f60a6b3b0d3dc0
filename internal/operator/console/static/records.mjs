// Lists events, accounts and tokens.

import { callAction, getDocument } from './api.mjs';
import { createButton, createElement, createTable, describePrincipal, formatSecond, render } from './dom.mjs';

/** @typedef {import('./api.mjs').Parameters} Parameters */
/**
 * @typedef {{commit_time: string | null, principal: string, principal_account?: string, operation: string, account: string, prefix?: string,
 *   token_id: string, changed_fields?: string[], added_scopes?: string[], removed_scopes?: string[], cursor: string,
 *   gap?: {shard: number, reason: string}}} WriteEvent
 */
/** @typedef {{token_id: string, account: string, state: string, scopes: string[], expire_time: string, last_use: string, last_used_time: string | null}} Token */

// The events of one page, and the records of a search's first result.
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
 * @param {number} limit
 * @param {(limit: number) => Promise<HTMLElement[]>} build
 * @returns {HTMLElement[]}
 */
function buildLimitControls(count, limit, build) {
  return count < limit ? [] : [createElement('p', 'hint', `Only the first ${limit} are shown.`), createButton('Show more', () => render('search', () => build(2 * limit)))];
}

/**
 * @param {Parameters} parameters
 * @param {number} limit
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildAccounts(parameters, limit = pageSize) {
  if (Object.keys(parameters).some((name) => name !== 'prefix')) {
    throw new Error('Accounts can be searched only by prefix. Clear the other fields, or search tokens.');
  }
  /** @type {{accounts: {name: string, state: string, scopes: string[], update_time: string}[]}} */
  const { accounts } = await getDocument('list-accounts', { ...parameters, limit: [String(limit)] });
  const rows = accounts.map((account) => [account.name, account.state, account.update_time, account.scopes.join(' ')]);
  return [createTable(['Account', 'State', 'Updated', 'Scopes'], rows), ...buildLimitControls(rows.length, limit, (next) => buildAccounts(parameters, next))];
}

/**
 * @param {Parameters} parameters
 * @param {number} limit
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildTokens(parameters, limit = pageSize) {
  /** @type {import('./api.mjs').ActionResult<{tokens: Token[]}>} */
  const { documents, messages } = await callAction('list-tokens', { ...parameters, ...(parameters.prefix ? {} : { all: ['true'] }), limit: [String(limit)] });
  const rows = documents[0].tokens.map((token) => [
    token.token_id,
    token.account,
    token.state,
    formatSecond(token.expire_time),
    token.last_used_time ? formatSecond(token.last_used_time) : token.last_use,
    token.scopes.join(' ') || "the account's",
  ]);
  return [
    createTable(['Token', 'Account', 'State', 'Expires', 'Last use', 'Scopes'], rows),
    createElement('p', '', messages),
    ...buildLimitControls(rows.length, limit, (next) => buildTokens(parameters, next)),
  ];
}
