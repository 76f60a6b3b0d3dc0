// Describes a restore, and shows its plan and diff.

import { callAction } from './api.mjs';
import { createElement, createTable, describePrincipal } from './dom.mjs';

/** @typedef {{prefix?: string, start?: string, end?: string, target_time: string, changed_by?: string, blocked_principals?: string[]}} Specification */
/**
 * @typedef {Specification & {accounts_recreated: number, accounts_reverted: number, accounts_removed: number,
 *   tokens_recreated: number, tokens_reverted: number, tokens_removed: number}} Changes
 */
/**
 * @typedef {Changes & {job_id?: string, legitimate_tokens_removed: number, regranted_admin_accounts: string[],
 *   unknown_principals?: string[],
 *   principal_accounts?: Record<string, string>, history_incomplete: boolean, stale_since: string | null, requires_acceptance?: boolean,
 *   reinstated_writes?: {counts: Record<string, number>, undo_time: string}, earlier_writes?: {undo_time: string | null}}} Plan
 */
/**
 * @typedef {{action: string, account: string, token_id?: string, writers: string[], changed_fields?: string[], current_scopes?: string[],
 *   restored_scopes?: string[], restored_disabled?: boolean, undoes_other_writer: boolean}} RecordDiff
 */

const maxDiffRowCount = 500;

/**
 * @param {Specification} specification
 * @param {Record<string, string>} accounts has the accounts of the principals that are tokens.
 * @returns {string}
 */
export function describeSpecification({ prefix, start, end, target_time: targetTime, changed_by: changedBy, blocked_principals: blocked }, accounts = {}) {
  /** @type {(principals: string[]) => string[]} */
  const describeAll = (principals) => principals.map((principal) => describePrincipal(principal, accounts[principal]));
  const range = prefix ? `the accounts with prefix ${prefix}` : start || end ? `the accounts from "${start ?? ''}" to "${end ?? ''}"` : 'ALL accounts';
  const filter = changedBy ? ` that ${describeAll(changedBy.split(',')).join(' or ')} changed` : '';
  return `Restore ${range}${filter}.\nTarget time: ${targetTime}.${blocked?.length ? `\nBlocked while the job is open: ${describeAll(blocked).join(', ')}.` : ''}`;
}

/**
 * @param {Changes} changes
 * @returns {string}
 */
export function describeChanges(changes) {
  return (
    `Accounts: ${changes.accounts_recreated} recreated, ${changes.accounts_reverted} reverted, ${changes.accounts_removed} removed. ` +
    `Tokens: ${changes.tokens_recreated} recreated, ${changes.tokens_reverted} reverted, ${changes.tokens_removed} removed.`
  );
}

/**
 * @param {Plan} plan
 * @returns {string[]}
 */
function listWarnings(plan) {
  const { reinstated_writes: reinstated, earlier_writes: earlier, regranted_admin_accounts: adminAccounts } = plan;
  return [
    plan.legitimate_tokens_removed > 0 && `${plan.legitimate_tokens_removed} legitimate tokens are removed.`,
    adminAccounts.length > 0 && `These admin accounts regain access: ${adminAccounts.join(', ')}.`,
    reinstated && `Undone writes of ${Object.keys(reinstated.counts).join(', ')} come back. Restore to ${reinstated.undo_time} to avoid that.`,
    earlier?.undo_time && `The named principals also wrote earlier. Restore to ${earlier.undo_time} to undo that too.`,
    plan.unknown_principals && `The vault found neither a write nor a token of ${plan.unknown_principals.join(', ')}. Check for a typing error.`,
    plan.history_incomplete && 'The vault lacks some entries after the target time, so it may miss writers.',
    plan.history_incomplete && plan.job_id && 'The list may include writes after the opening, which the job keeps.',
    plan.stale_since && `The vault cannot reach the cluster, so the plan omits the writes after ${plan.stale_since}.`,
  ].filter((warning) => typeof warning === 'string');
}

/**
 * Returns the scopes that the record gains and loses, and its other changed fields.
 * @param {RecordDiff} record
 * @returns {string}
 */
function describeRecordChange({ current_scopes: current = [], restored_scopes: restored = [], changed_fields: fields = [], restored_disabled: isDisabled }) {
  return [
    ...restored.filter((scope) => !current.includes(scope)).map((scope) => `+${scope}`),
    ...current.filter((scope) => !restored.includes(scope)).map((scope) => `-${scope}`),
    ...(isDisabled ? ['disabled'] : fields.includes('disabled') ? ['enabled'] : []),
    ...fields.filter((field) => field !== 'scopes' && field !== 'disabled'),
  ].join(' ');
}

/**
 * @param {Plan} plan
 * @param {string} diff
 * @returns {HTMLElement[]}
 */
function buildDiff(plan, diff) {
  /** @type {RecordDiff[]} */
  const records = diff.split('\n').slice(0, -1).map((line) => JSON.parse(line));
  records.sort((left, right) => Number(right.undoes_other_writer) - Number(left.undoes_other_writer) || left.account.localeCompare(right.account));
  const rows = records.slice(0, maxDiffRowCount).map((record) => [
    createElement('span', record.undoes_other_writer ? 'bad' : '', record.action),
    record.account,
    `${record.token_id ?? ''} ${describeRecordChange(record)}`.trim(),
    record.writers.map((writer) => describePrincipal(writer, plan.principal_accounts?.[writer])).join(', '),
  ]);
  const note = `Shown are ${rows.length} records, those of unnamed principals first. For all of them, use 'tessaly restore plan --diff-file'.`;
  return [createTable(['Action', 'Account', 'Token or fields', 'Undoes writes of'], rows), createElement('p', 'hint', records.length > rows.length ? note : '')];
}

/**
 * @param {import('./api.mjs').Parameters} parameters
 * @returns {Promise<{plan: Plan, content: HTMLElement[]}>}
 */
export async function reviewPlan(parameters) {
  /** @type {import('./api.mjs').ActionResult<Plan>} */
  const { documents: [plan], diff = '' } = await callAction('plan', parameters);
  if (parameters.job && plan.job_id !== parameters.job[0]) {
    throw new Error("The vault runs an earlier release, which cannot show the diff of a job. Use 'tessaly restore approve'.");
  }
  const content = [
    createElement('p', 'hint', plan.job_id ? `This is the diff of job ${plan.job_id} at its opening. Most later writes take precedence over it.` : ''),
    createElement('p', '', `${describeSpecification(plan, plan.principal_accounts)}\n${describeChanges(plan)}`),
    ...listWarnings(plan).map((warning) => createElement('p', 'bad', warning)),
    ...buildDiff(plan, diff),
  ];
  return { plan, content };
}
