// Shows the status of the cluster and the vault.

import { getDocument } from './api.mjs';
import { createTable, getElement, render } from './dom.mjs';

/** @typedef {{name: string, zone: string, roles: string[] | null, version: string, problems: string[] | null}} NodeStatus */
/** @typedef {{copy: string, error?: string, lag_seconds: number | null, gaps: object[] | null, alarms: {message: string}[] | null}} CopyStatus */

/**
 * @param {string} id
 * @param {string} text
 * @param {boolean} isHealthy
 * @returns {void}
 */
function setSummary(id, text, isHealthy) {
  Object.assign(getElement(`${id}-summary`), { textContent: text, className: isHealthy ? 'good' : 'bad' });
}

/**
 * @template Status
 * @param {string} id
 * @param {string} label
 * @returns {Promise<Status>}
 */
function getStatus(id, label) {
  return /** @type {Promise<Status>} */ (getDocument(`${id}-status`)).catch((error) => {
    setSummary(id, `${label}: no status`, false);
    throw error;
  });
}

/** @returns {Promise<HTMLElement[]>} */
async function buildClusterStatus() {
  /** @type {{healthy: boolean, nodes: NodeStatus[]}} */
  const status = await getStatus('cluster', 'Cluster');
  setSummary('cluster', `Cluster: ${status.healthy ? 'healthy' : 'not healthy'}, ${status.nodes.length} nodes`, status.healthy);
  const rows = status.nodes.map((node) => [node.name, node.zone, node.roles?.join(' ') ?? '', node.version, node.problems?.join('; ') ?? '']);
  return [createTable(['Node', 'Zone', 'Roles', 'Version', 'Problems'], rows)];
}

/** @returns {Promise<HTMLElement[]>} */
async function buildVaultStatus() {
  /** @type {{copies: CopyStatus[]}} */
  const { copies } = await getStatus('vault', 'Vault');
  const completeCount = copies.filter((copy) => !copy.error && !copy.gaps?.length && !copy.alarms?.length).length;
  setSummary('vault', `Vault: ${completeCount} of ${copies.length} copies healthy`, completeCount === copies.length);
  const rows = copies.map((copy) => [
    copy.copy,
    copy.lag_seconds === null ? '' : `${copy.lag_seconds.toFixed(1)} s`,
    String(copy.gaps?.length ?? 0),
    copy.error ?? copy.alarms?.map((alarm) => alarm.message).join('; ') ?? '',
  ]);
  return [createTable(['Copy', 'Lag', 'Gaps', 'Problems'], rows)];
}

/** @returns {Promise<void>} */
export async function followHealth() {
  await Promise.all([render('cluster', buildClusterStatus), render('vault', buildVaultStatus)]);
  setTimeout(followHealth, 5000);
}
