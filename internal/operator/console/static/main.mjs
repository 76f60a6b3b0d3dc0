// Connects the page's forms to its sections. A result with an action disappears as soon as its form changes.

import { profiles } from './api.mjs';
import { createElement, fillForm, getElement, getInput, handleForm, render, replaceContent } from './dom.mjs';
import { followHealth } from './health.mjs';
import { buildAccounts, buildEvents, buildTokens } from './records.mjs';
import { discardPlan, discardRestore, followOpenJobs, showJob, showPlan } from './restore.mjs';
import { buildRevocationPreview } from './revocation.mjs';
import { buildTimeline } from './timeline.mjs';

/**
 * Fills the other forms. If extendsSelection, the restore keeps its other principals, and the earlier of the two times.
 * @type {import('./timeline.mjs').SelectHandler}
 */
function selectWrites(principal, time, extendsSelection) {
  fillForm('revoke-form', { 'issued-by': principal, since: time });
  const others = getInput('plan-form', 'principals').value.split(/\s+/).filter((other) => extendsSelection && other !== '' && other !== principal);
  const target = getInput('plan-form', 'to').value;
  const keepsTarget = others.length > 0 && (Date.parse(target) - Date.parse(time) || target.localeCompare(time)) <= 0;
  fillForm('plan-form', { principals: [...others, principal].join(' '), to: keepsTarget ? target : time });
  fillForm('events-form', { principal, from: time }).requestSubmit();
}

/**
 * @param {string} formID
 * @param {string} resultID
 * @param {string} requirement
 * @returns {void}
 */
function disableForm(formID, resultID, requirement) {
  getElement(formID).hidden = true;
  replaceContent(resultID, createElement('p', 'hint', `This needs ${requirement}.`));
}

const timelineForm = handleForm('timeline-form', (parameters) => render('timeline', () => buildTimeline(parameters, selectWrites)));
handleForm('events-form', (parameters) => render('events', () => buildEvents(parameters)));
const revokeForm = handleForm('revoke-form', (parameters) => render('revocation', () => buildRevocationPreview(parameters)));
handleForm('plan-form', ({ to, prefix, principals }) => {
  const named = principals?.[0].split(/\s+/) ?? [];
  showPlan({ to, ...(prefix ? { prefix } : { all: ['true'] }), 'changed-by': named, block: named });
}).addEventListener('input', discardPlan);
handleForm('job-form', ({ argument }) => showJob('get-restore', { argument })).addEventListener('input', discardRestore);
handleForm('search-form', (parameters, kind) => render('search', () => (kind === 'accounts' ? buildAccounts : buildTokens)(parameters)));

followHealth();
if (profiles.vault) {
  timelineForm.requestSubmit();
} else {
  disableForm('timeline-form', 'timeline', "the vault operator's profile");
  disableForm('events-form', 'events', "the vault operator's profile");
}
followOpenJobs();
if (!profiles.live) {
  disableForm('search-form', 'search', "the live operator's profile");
}
if (profiles.live && profiles.vault) {
  revokeForm.addEventListener('input', () => replaceContent('revocation'));
} else {
  disableForm('revoke-form', 'revocation', 'both profiles');
}
