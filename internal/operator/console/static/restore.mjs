// Plans, opens, approves and follows a restore.

import { callAction, getDocument } from './api.mjs';
import { createButton, createElement, createTable, describePrincipal, render } from './dom.mjs';

/** @typedef {import('./api.mjs').Parameters} Parameters */
/**
 * @typedef {{prefix?: string, start?: string, end?: string, target_time: string, changed_by?: string, blocked_principals?: string[],
 *   accounts_recreated: number, accounts_reverted: number, accounts_removed: number,
 *   tokens_recreated: number, tokens_reverted: number, tokens_removed: number}} Changes
 */
/**
 * @typedef {Changes & {legitimate_tokens_removed: number, regranted_admin_accounts: string[], undone_writes: Record<string, number>,
 *   principal_accounts?: Record<string, string>, history_incomplete: boolean, stale_since: string | null,
 *   reinstated_writes?: {counts: Record<string, number>, undo_time: string}, earlier_writes?: {undo_time: string | null}}} Plan
 */
/**
 * @typedef {Changes & {job_id: string, state: string, opened_by: string, shard_count: number, finished_shard_count: number,
 *   cancel_reason?: string, problems?: string[], conflict_count: number, kept_write_count: number}} Job
 */
/** @typedef {{action: string, account: string, token_id?: string, writers: string[], changed_fields?: string[], undoes_other_writer: boolean}} RecordDiff */

const maxDiffRowCount = 500;

/**
 * @param {Changes} changes
 * @returns {string}
 */
function describeChanges(changes) {
  return (
    `Accounts: ${changes.accounts_recreated} recreated, ${changes.accounts_reverted} reverted, ${changes.accounts_removed} removed. ` +
    `Tokens: ${changes.tokens_recreated} recreated, ${changes.tokens_reverted} reverted, ${changes.tokens_removed} removed.`
  );
}

/**
 * Returns the parameters of exactly the restore that a plan or a job describes, with its absolute time.
 * @param {Changes} changes
 * @returns {Parameters}
 */
function buildParameters(changes) {
  const bounds = Object.entries({ prefix: changes.prefix, start: changes.start, end: changes.end }).flatMap(([name, value]) => (value ? [[name, [value]]] : []));
  return {
    ...(bounds.length > 0 ? Object.fromEntries(bounds) : { all: ['true'] }),
    to: [changes.target_time],
    'changed-by': changes.changed_by?.split(',') ?? [],
    block: changes.blocked_principals ?? [],
  };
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
    plan.history_incomplete && 'The vault lacks some entries after the target time, so it may miss writers.',
    plan.stale_since && `The vault cannot reach the cluster, so the plan omits the writes after ${plan.stale_since}.`,
  ].filter((warning) => typeof warning === 'string');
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
    record.token_id ?? record.changed_fields?.join(' ') ?? '',
    record.writers.map((writer) => describePrincipal(writer, plan.principal_accounts?.[writer])).join(', '),
  ]);
  const note = `Shown are ${rows.length} records, those of unnamed principals first. For all of them, use 'tessaly restore plan --diff-file'.`;
  return [createTable(['Action', 'Account', 'Token or fields', 'Undoes writes of'], rows), createElement('p', 'hint', records.length > rows.length ? note : '')];
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<{plan: Plan, content: HTMLElement[]}>}
 */
async function reviewPlan(parameters) {
  /** @type {import('./api.mjs').ActionResult<Plan>} */
  const { documents: [plan], diff = '' } = await callAction('plan', parameters);
  const range = plan.prefix ? `the accounts with prefix ${plan.prefix}` : plan.start || plan.end ? `the accounts from "${plan.start ?? ''}" to "${plan.end ?? ''}"` : 'ALL accounts';
  const filter = plan.changed_by ? ` that ${plan.changed_by.replaceAll(',', ' or ')} changed` : '';
  const content = [
    createElement('p', '', `Restore ${range}${filter}.\nTarget time: ${plan.target_time}.\n${describeChanges(plan)}`),
    ...listWarnings(plan).map((warning) => createElement('p', 'bad', warning)),
    ...buildDiff(plan, diff),
  ];
  return { plan, content };
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildPlan(parameters) {
  render('job', async () => []);
  const { plan, content } = await reviewPlan(parameters);
  const openJob = () => render('job', async () => buildJob(await getDocument('open-restore', buildParameters(plan))));
  return [...content, createButton('Open this restore', openJob)];
}

/**
 * Shows the plan of a job that another operator has opened, and the job.
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
export async function buildJobReview(parameters) {
  render('job', async () => []);
  /** @type {Job} */
  const job = await getDocument('get-restore', parameters);
  const { content } = await reviewPlan(buildParameters(job));
  render('job', async () => buildJob(job));
  return content;
}

/**
 * @param {Job} job
 * @param {boolean} isApproved
 * @returns {HTMLElement[]}
 */
function buildJob(job, isApproved = false) {
  /** @type {(action: string) => Promise<void>} */
  const update = (action) => render('job', async () => buildJob(await getDocument(action, { argument: [job.job_id] }), true));
  const progress = Object.assign(document.createElement('progress'), { max: job.shard_count, value: job.finished_shard_count });
  const exceptions = job.conflict_count + job.kept_write_count;
  const content = [
    createElement('p', job.state === 'finished' ? 'good' : '', `Job ${job.job_id}, opened by ${job.opened_by}, is ${job.state}. `, progress),
    createElement('p', '', job.state === 'open' ? '' : describeChanges(job)),
    createElement('p', 'bad', job.cancel_reason ?? job.problems?.join('\n') ?? ''),
    createElement('p', 'bad', exceptions > 0 ? `${exceptions} writes during the restore took precedence; 'tessaly restore status' lists them.` : ''),
  ];
  if (job.state === 'finished' || job.state === 'cancelled') {
    return content;
  }
  if (isApproved || job.state === 'applying') {
    setTimeout(() => progress.isConnected && update('get-restore'), 500);
  } else {
    content.push(createButton('Approve', () => update('approve-restore'), `Approve job ${job.job_id}? The vault then applies it.`));
  }
  return [...content, createButton('Cancel the job', () => update('cancel-restore'))];
}
