// Plans, opens, approves and follows a restore. #plan and #job always describe the same one, so they are replaced together.

import { getDocument, getStatusDocument, profiles } from './api.mjs';
import { createButton, createElement, createError, createTable, getInput, render, repeatPoll, replaceContent } from './dom.mjs';
import { describeChanges, describeSpecification, reviewPlan } from './plan.mjs';

/** @typedef {import('./api.mjs').Parameters} Parameters */
/** @typedef {import('./plan.mjs').Plan} Plan */
/**
 * @typedef {import('./plan.mjs').Changes & {job_id: string, state: string, opened_by: string, approved_by?: string, shard_count: number,
 *   finished_shard_count: number, cancel_reason?: string, problems?: string[], conflict_count: number, kept_write_count: number,
 *   overridden_write_count: number}} Job
 */

const jobPollMilliseconds = 1000;
const listPollMilliseconds = 5000;

let showsJob = false;

/** @returns {void} */
export function discardRestore() {
  showsJob = false;
  replaceContent('plan');
  replaceContent('job');
}

/**
 * Keeps a job, which does not depend on the plan's form.
 * @returns {void}
 */
export function discardPlan() {
  if (!showsJob) {
    discardRestore();
  }
}

/**
 * @param {Parameters} parameters
 * @returns {Promise<HTMLElement[]>}
 */
async function buildPlan(parameters) {
  /** @type {(to: string[]) => HTMLElement} */
  const createOpenButton = (to) => createButton('Open this restore', () => showJob('open-restore', { ...parameters, to }));
  if (!profiles.vault) {
    const { prefix, to, block } = parameters;
    const text = describeSpecification({ prefix: prefix?.[0], target_time: to[0], changed_by: parameters['changed-by'].join(','), blocked_principals: block });
    return [createElement('p', '', text), createElement('p', 'hint', 'The vault operator sees the diff before approving the job.'), createOpenButton(to)];
  }
  const { plan, content } = await reviewPlan(parameters);
  return [...content, profiles.live ? createOpenButton([plan.target_time]) : createElement('p', 'hint', 'A live operator opens this restore. Then review its job here.')];
}

/**
 * @param {Parameters} parameters
 * @returns {void}
 */
export function showPlan(parameters) {
  discardRestore();
  getInput('job-form', 'argument').value = '';
  render('plan', () => buildPlan(parameters));
}

/**
 * Replaces the displayed restore with the job that an action returns, and with that job's own diff.
 * @param {string} action
 * @param {Parameters} parameters
 * @returns {void}
 */
export function showJob(action, parameters) {
  discardRestore();
  showsJob = true;
  render('job', async (signal) => {
    /** @type {Job} */
    const job = await getDocument(action, parameters);
    if (signal.aborted) {
      return [];
    }
    getInput('job-form', 'argument').value = job.job_id;
    const view = new JobView(job, signal);
    if (profiles.vault && !isClosed(job)) {
      render('plan', async () => {
        const { plan, content } = await reviewPlan({ job: [job.job_id] });
        view.offerApproval(plan);
        return content;
      });
    }
    return view.content;
  });
}

/**
 * @param {Job} job
 * @returns {boolean}
 */
function isClosed(job) {
  return job.state === 'finished' || job.state === 'cancelled';
}

/**
 * @param {Job} job
 * @returns {string} an empty string if the report has no such write.
 */
function describeConcurrentWrites(job) {
  if (job.kept_write_count + job.overridden_write_count + job.conflict_count === 0) {
    return '';
  }
  const counts = `${job.kept_write_count} kept, ${job.overridden_write_count} undone, ${job.conflict_count} in conflict`;
  return `Writes during the restore: ${counts}. 'tessaly restore status' lists them.`;
}

/** Follows one job until it is closed or signal aborts. Its controls persist across polls, and so keep their focus and state. */
class JobView {
  #status = createElement('div', '');
  #pollError = createElement('div', '');
  #actionError = createElement('div', '');
  #approval = createElement('span', '');
  #controls = createElement('div', '', this.#approval);
  content = [this.#status, this.#pollError, this.#actionError, this.#controls];
  #job;
  #isApproved = false;

  /**
   * @param {Job} job
   * @param {AbortSignal} signal
   */
  constructor(job, signal) {
    this.#job = job;
    if (!profiles.vault) {
      this.#approval.append(createElement('p', 'hint', `A vault operator approves job ${job.job_id}.`));
    }
    const question = `Cancel job ${job.job_id}? What it has applied stays.\n${describeSpecification(job)}`;
    this.#controls.append(this.#createActionButton('Cancel the job', 'cancel-restore', {}, question));
    this.#update(job);
    repeatPoll(jobPollMilliseconds, () => this.#poll(), signal);
  }

  /**
   * @param {Plan} plan is the job's, and is displayed.
   * @returns {void}
   */
  offerApproval(plan) {
    const question = `Approve job ${plan.job_id}? The vault then applies it.\n${describeSpecification(plan, plan.principal_accounts)}\n${describeChanges(plan)}`;
    const button = this.#createActionButton('Approve', 'approve-restore', plan.requires_acceptance ? { 'accept-reinstated-writes': ['true'] } : {}, question);
    if (plan.requires_acceptance) {
      const checkbox = Object.assign(document.createElement('input'), { type: 'checkbox', name: 'accept-reinstated-writes' });
      checkbox.addEventListener('change', () => (button.disabled = !checkbox.checked));
      button.disabled = true;
      this.#approval.append(createElement('p', '', createElement('label', 'bad', checkbox, ' Accept that undone writes of a blocked principal may come back')));
    }
    this.#approval.append(button);
  }

  /**
   * @param {string} label
   * @param {string} action
   * @param {Parameters} parameters
   * @param {string} question
   * @returns {HTMLButtonElement}
   */
  #createActionButton(label, action, parameters, question) {
    const runAction = async () => {
      this.#actionError.replaceChildren();
      try {
        const job = /** @type {Job} */ (await getDocument(action, { ...parameters, argument: [this.#job.job_id] }));
        this.#isApproved ||= action === 'approve-restore';
        this.#update(job);
      } catch (error) {
        this.#actionError.append(createError(/** @type {Error} */ (error)));
        button.disabled = this.#approval.contains(button) && this.#approval.querySelector('input:not(:checked)') !== null;
      }
    };
    const button = createButton(label, runAction, question);
    return button;
  }

  /** @returns {Promise<boolean>} whether the job needs another poll. */
  async #poll() {
    try {
      if (!isClosed(this.#job)) {
        this.#update(await getStatusDocument('get-restore', { argument: [this.#job.job_id] }));
      }
      this.#pollError.replaceChildren();
    } catch (error) {
      this.#pollError.replaceChildren(createElement('p', 'bad', `This status may be outdated: ${/** @type {Error} */ (error).message}`));
    }
    return !isClosed(this.#job);
  }

  /**
   * Ignores a status that was read before the job closed.
   * @param {Job} job
   * @returns {void}
   */
  #update(job) {
    if (isClosed(this.#job) && !isClosed(job)) {
      return;
    }
    this.#job = job;
    this.#isApproved ||= Boolean(job.approved_by) || job.state === 'applying';
    const state = this.#isApproved && job.state === 'open' ? 'approved' : job.state;
    const progress = Object.assign(document.createElement('progress'), { max: job.shard_count, value: job.finished_shard_count });
    const status = [
      createElement('p', job.state === 'finished' && job.conflict_count === 0 ? 'good' : '', `Job ${job.job_id}, opened by ${job.opened_by}, is ${state}. `, progress),
      createElement('p', '', describeSpecification(job)),
      createElement('p', '', job.state === 'open' ? '' : describeChanges(job)),
      createElement('p', 'bad', job.cancel_reason ?? job.problems?.join('\n') ?? ''),
      createElement('p', 'bad', describeConcurrentWrites(job)),
    ];
    // An unchanged status keeps the operator's text selection.
    if (!createElement('div', '', ...status).isEqualNode(this.#status)) {
      this.#status.replaceChildren(...status);
    }
    if (this.#isApproved) {
      this.#approval.remove();
    }
    if (isClosed(job)) {
      this.#controls.replaceChildren();
    }
  }
}

/**
 * Lists the open jobs, so that none is lost with a reload or another plan.
 * @returns {Promise<void>}
 */
export function followOpenJobs() {
  let displayedRows = '';
  return repeatPoll(listPollMilliseconds, async () => {
    // The status of the cluster or the vault reports a failure, and the list then stays.
    const list = await /** @type {Promise<{restores: Job[]}>} */ (getStatusDocument('get-restore')).catch(() => undefined);
    const rows = list?.restores.map((job) => [job.job_id, job.state, job.opened_by, describeSpecification(job)]);
    if (rows && JSON.stringify(rows) !== displayedRows) {
      displayedRows = JSON.stringify(rows);
      const rowsWithButtons = rows.map((row) => {
        const button = createButton('Inspect', () => {
          button.disabled = false;
          showJob('get-restore', { argument: [row[0]] });
        });
        return [button, ...row];
      });
      replaceContent('open-jobs', ...(rows.length > 0 ? [createTable(['', 'Open job', 'State', 'Opened by', 'Restores'], rowsWithButtons)] : []));
    }
    return true;
  });
}
