// Shows the status of the cluster and the vault.

import { getStatusDocument, profiles } from './api.mjs';
import { createElement, createError, createTable, formatSecond, getElement, repeatPoll, replaceContent } from './dom.mjs';

/** @typedef {{name: string, zone: string, roles: string[] | null, version: string, problems: string[] | null}} NodeStatus */
/** @typedef {{reason: string, permanent: boolean}} Gap */
/** @typedef {{copy: string, error?: string, lag_seconds: number | null, gaps: Gap[] | null, alarms: {message: string}[] | null}} CopyStatus */
/** @typedef {{summary: string, isHealthy: boolean, table: HTMLElement}} Health */

const pollIntervalMilliseconds = 5000;

/**
 * @param {string[]} problems
 * @returns {HTMLElement}
 */
function createProblemList(problems) {
  return createElement('p', 'problems', [...new Set(problems)].join('\n'));
}

/** @returns {Promise<Health>} */
async function getClusterHealth() {
  /** @type {{healthy: boolean, reported_by?: string, nodes: NodeStatus[]}} */
  const { healthy: isHealthy, reported_by: reporter, nodes } = await getStatusDocument('cluster-status');
  const rows = nodes.map((node) => [node.name, node.zone, node.roles?.join(' ') ?? '', node.version, createProblemList(node.problems ?? [])]);
  const summary = `${isHealthy ? 'healthy' : 'not healthy'}, ${nodes.length} nodes, as seen from ${reporter ?? 'one node'}`;
  return { summary, isHealthy, table: createTable(['Node', 'Zone', 'Roles', 'Version', 'Problems'], rows) };
}

/**
 * A permanent gap is no problem of the copy: nothing repairs it, and it would hide every later fault.
 * @param {CopyStatus} copy
 * @returns {string[]}
 */
function listCopyProblems(copy) {
  const openGaps = (copy.gaps ?? []).filter((gap) => !gap.permanent);
  return [...(copy.error ? [copy.error] : []), ...(copy.alarms ?? []).map((alarm) => alarm.message), ...openGaps.map((gap) => `open gap: ${gap.reason}`)];
}

/** @returns {Promise<Health>} */
async function getVaultHealth() {
  /** @type {{copies: CopyStatus[]}} */
  const { copies } = await getStatusDocument('vault-status');
  const healthyCount = copies.filter((copy) => listCopyProblems(copy).length === 0).length;
  const permanentReasons = new Set(copies.flatMap((copy) => copy.gaps ?? []).flatMap((gap) => (gap.permanent ? [gap.reason] : [])));
  const rows = copies.map((copy) => [
    copy.copy,
    copy.lag_seconds === null ? '' : `${copy.lag_seconds.toFixed(1)} s`,
    String(copy.gaps?.length ?? 0),
    createProblemList(listCopyProblems(copy)),
  ]);
  return {
    summary: `${healthyCount} of ${copies.length} copies healthy${permanentReasons.size > 0 ? `, with permanent gaps (${[...permanentReasons].join(', ')})` : ''}`,
    isHealthy: healthyCount === copies.length,
    table: createTable(['Copy', 'Lag', 'Gaps', 'Problems'], rows),
  };
}

/**
 * @param {string} id
 * @param {string} label
 * @param {(() => Promise<Health>) | false} getHealth is false without the profile.
 * @returns {void}
 */
function followSection(id, label, getHealth) {
  /** @type {(text: string, className: string) => HTMLElement} */
  const setSummary = (text, className) => Object.assign(getElement(`${id}-summary`), { textContent: `${label}: ${text}`, className });
  if (!getHealth) {
    setSummary('no profile', 'hint');
    return;
  }
  repeatPoll(pollIntervalMilliseconds, async () => {
    const health = await getHealth().catch((error) => ({ summary: 'no status', isHealthy: false, table: createError(error) }));
    setSummary(health.summary, health.isHealthy ? 'good' : 'bad');
    replaceContent(id, health.table, createElement('p', 'hint', `Checked at ${formatSecond(new Date().toISOString())}.`));
    return true;
  });
}

/** @returns {void} */
export function followHealth() {
  followSection('cluster', 'Cluster', profiles.live && getClusterHealth);
  followSection('vault', 'Vault', profiles.vault && getVaultHealth);
}
