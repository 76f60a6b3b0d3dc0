// Rewrites a command's messages in the terms of the page.

import { getElement } from './dom.mjs';

/** @type {Record<string, string>} */
const formIDsByAction = {
  timeline: 'timeline-form',
  events: 'events-form',
  revoke: 'revoke-form',
  plan: 'plan-form',
  'open-restore': 'plan-form',
  'list-accounts': 'search-form',
  'list-tokens': 'search-form',
};
/** @type {Record<string, string>} */
const inputNamesByFlag = { 'changed-by': 'principals', block: 'principals' };

// The first two alternatives are flags. The others skip quoted values and whole commands.
const flagPattern = /"--([a-z-]+)" flag|(?<![\w-])--([a-z][a-z-]*)|"(?:[^"\\]|\\.)*"|'tessaly [^']*'/g;

/**
 * Replaces each flag with the label of its field, and says where a flag without a field can be used.
 * @param {string} text
 * @param {string} action
 * @param {string} command
 * @returns {string}
 */
export function rewriteMessage(text, action, command) {
  /** @type {Set<string>} */
  const otherFlags = new Set();
  const plainText = text.replace(/^tessaly: /gm, '').replace(/rpc error: code = \w+ desc = /g, '');
  const rewritten = plainText.replace(flagPattern, (match, quotedFlag, plainFlag) => {
    const flag = quotedFlag ?? plainFlag;
    const input = flag && getElement(formIDsByAction[action])?.querySelector(`[name="${inputNamesByFlag[flag] ?? flag}"]`);
    if (flag && !input) {
      otherFlags.add(`--${flag}`);
    }
    return input ? `"${input.parentElement.textContent.trim()}"` : match;
  });
  return otherFlags.size === 0 ? rewritten : `${rewritten.trimEnd()}\nFor ${[...otherFlags].join(' and ')}, run 'tessaly ${command}' in a terminal.`;
}
