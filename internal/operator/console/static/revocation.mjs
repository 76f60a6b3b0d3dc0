// Lists and revokes what a principal has issued.

import { callAction, getDocument } from './api.mjs';
import { createButton, createElement, createTable, describePrincipal, fillForm, getElement, replaceContent } from './dom.mjs';

/**
 * @typedef {{principal: string, principal_account?: string, since: string, revoked_count: number,
 *   tokens: {token_id: string, account: string, issue_time: string, kind?: string, state?: string}[],
 *   earlier_writes?: {undo_time: string | null, searched_since: string | null, error?: string}}} Revocation
 */

const maxRowCount = 200;

/**
 * Revokes what a preview shows, in two steps, and says which of them have taken effect.
 * @param {Revocation} preview
 * @returns {Promise<HTMLElement[]>}
 */
async function revokePrincipal(preview) {
  const subject = describePrincipal(preview.principal, preview.principal_account);
  let failure = `${subject} may NOT be revoked, and its tokens are NOT revoked.`;
  try {
    await getDocument('revoke', { argument: [preview.principal] });
    failure = `${subject} is revoked, but its tokens may still be VALID.`;
    /** @type {import('./api.mjs').ActionResult<Revocation>} */
    const { documents, messages, exit_code: exitCode } = await callAction('revoke', { 'issued-by': [preview.principal], since: [preview.since] });
    const summary = `Revoked the principal and ${documents[0].revoked_count} tokens. The principal is ${subject}.`;
    return [createElement('p', exitCode === 0 ? 'good' : '', summary), createElement('p', 'bad', exitCode === 0 ? '' : messages)];
  } catch (error) {
    return [createElement('p', 'bad', `${failure}\n${/** @type {Error} */ (error).message}`), createButton('Try again', () => showRevocation(preview))];
  }
}

/**
 * A change of the form does not hide the outcome, because each one names its principal.
 * @param {Revocation} preview
 * @returns {Promise<void>}
 */
async function showRevocation(preview) {
  const progress = createElement('p', 'hint', `Revoking ${preview.principal} and its tokens…`);
  replaceContent('revocation', progress);
  const outcome = await revokePrincipal(preview);
  progress.remove();
  getElement('revocation').append(...outcome);
}

/**
 * @param {Revocation} preview
 * @returns {HTMLElement[]}
 */
function buildEarlierWarning({ earlier_writes: earlier, since }) {
  if (earlier?.undo_time) {
    const firstTime = earlier.undo_time;
    return [
      createElement('p', 'bad', `This principal also issued tokens earlier, from ${firstTime} on. They stay valid.`),
      createButton('Include the earlier tokens', () => fillForm('revoke-form', { since: firstTime }).requestSubmit()),
    ];
  }
  const searchedSince = earlier?.error ? since : earlier?.searched_since;
  return searchedSince ? [createElement('p', 'bad', `It is unknown whether this principal issued tokens before ${searchedSince}.`)] : [];
}

/**
 * @param {import('./api.mjs').Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildRevocationPreview(parameters) {
  /** @type {import('./api.mjs').ActionResult<Revocation>} */
  const { documents: [preview], messages, exit_code: exitCode } = await callAction('revoke', { ...parameters, 'dry-run': ['true'] });
  const { tokens, since } = preview;
  const subject = describePrincipal(preview.principal, preview.principal_account);
  const rows = tokens
    .slice(0, maxRowCount)
    .map((token) => [token.token_id, token.account, token.issue_time, token.state ?? 'unknown', token.kind?.replace('_', ' ') ?? '']);
  const revokedCount = tokens.filter((token) => token.state === 'revoked').length;
  const secretCount = tokens.filter((token) => token.kind === 'client_secret').length;
  const readCount = tokens.filter((token) => token.state).length;
  const counts = `Already revoked: ${revokedCount}. Client secrets: ${secretCount}.${readCount < tokens.length ? ` These counts cover only ${readCount} tokens.` : ''}`;
  const question = `Permanently revoke ${subject} and the tokens that it has issued since ${since}, which are ${tokens.length} so far? No restore can undo this.`;
  return [
    createElement('p', '', `${tokens.length} tokens descend from ${subject} since ${since}. ${counts}`),
    createTable(['Token', 'Account', 'Issued', 'State', 'Kind'], rows),
    createElement('p', 'hint', tokens.length > rows.length ? `Only the first ${rows.length} are shown.` : ''),
    createElement('p', 'bad', exitCode === 0 ? '' : messages),
    ...buildEarlierWarning(preview),
    preview.principal.startsWith('token:')
      ? createButton(`Revoke the principal and ${tokens.length} tokens`, () => showRevocation(preview), question)
      : createElement('p', 'hint', "This principal is not a token. Withdraw it, and then use 'tessaly token revoke --issued-by'."),
  ];
}
