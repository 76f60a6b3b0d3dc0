// Connects the page's forms to its sections.

import { getInput, handleForm, render } from './dom.mjs';
import { followHealth } from './health.mjs';
import { buildAccounts, buildEvents, buildRevocationPreview, buildTokens } from './records.mjs';
import { buildJobReview, buildPlan } from './restore.mjs';
import { buildTimeline } from './timeline.mjs';

/**
 * Fills the other forms. The restore collects every selected principal, and keeps the earliest time.
 * @param {string} principal
 * @param {string} time
 * @returns {void}
 */
function selectWrites(principal, time) {
  getInput('events-form', 'principal').value = getInput('revoke-form', 'issued-by').value = principal;
  getInput('events-form', 'from').value = getInput('revoke-form', 'since').value = time;
  const [principals, target] = [getInput('plan-form', 'principals'), getInput('plan-form', 'to')];
  const others = principals.value.split(/\s+/).filter((other) => other !== '' && other !== principal);
  if (others.length === 0 || !(Date.parse(target.value) <= Date.parse(time))) {
    target.value = time;
  }
  principals.value = [...others, principal].join(' ');
  eventsForm.requestSubmit();
}

const timelineForm = handleForm('timeline-form', (parameters) => render('timeline', () => buildTimeline(parameters, selectWrites)));
const eventsForm = handleForm('events-form', (parameters) => render('events', () => buildEvents(parameters)));
handleForm('revoke-form', (parameters) => render('revocation', () => buildRevocationPreview(parameters)));
handleForm('plan-form', ({ to, prefix, principals }) => {
  const named = principals?.[0].split(/\s+/) ?? [];
  render('plan', () => buildPlan({ to, ...(prefix ? { prefix } : { all: ['true'] }), 'changed-by': named, block: named }));
});
handleForm('job-form', (parameters) => render('plan', () => buildJobReview(parameters)));
handleForm('search-form', (parameters, kind) => render('search', () => (kind === 'accounts' ? buildAccounts : buildTokens)(parameters)));

followHealth();
timelineForm.requestSubmit();
