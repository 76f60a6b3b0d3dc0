// Builds the page's elements. A string always becomes a text node.

/** @typedef {Node | string} Content */

/**
 * @param {string} tag
 * @param {string} className
 * @param {Content[]} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {Content[]} header
 * @param {Content[][]} rows
 * @returns {HTMLElement}
 */
export function createTable(header, rows) {
  if (rows.length === 0) {
    return createElement('p', 'hint', 'Nothing matches.');
  }
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement('tr', '', ...cells.map((cell) => createElement(tag, '', cell)));
  return createElement('div', 'table', createElement('table', '', createRow('th', header), ...rows.map((row) => createRow('td', row))));
}

/**
 * Returns a button that works once. With a question, it asks first.
 * @param {string} label
 * @param {() => void} onClick
 * @param {string} [question]
 * @returns {HTMLButtonElement}
 */
export function createButton(label, onClick, question) {
  const button = document.createElement('button');
  button.append(label);
  button.addEventListener('click', () => {
    if (!question || confirm(question)) {
      button.disabled = true;
      onClick();
    }
  });
  return button;
}

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} formID
 * @param {string} name
 * @returns {HTMLInputElement}
 */
export function getInput(formID, name) {
  return /** @type {HTMLInputElement} */ (getElement(formID).querySelector(`[name="${name}"]`));
}

/**
 * @param {Error} error
 * @returns {HTMLElement}
 */
export function createError(error) {
  return createElement('p', 'bad', error.message);
}

/** @type {Map<string, AbortController>} */
const latestRenders = new Map();

/**
 * Replaces an element's content at once, and drops the result of any earlier render. The signal aborts at the next replacement.
 * @param {string} id
 * @param {Content[]} content
 * @returns {AbortSignal}
 */
export function replaceContent(id, ...content) {
  const controller = new AbortController();
  latestRenders.get(id)?.abort();
  latestRenders.set(id, controller);
  Object.assign(getElement(id), { ariaBusy: 'false' }).replaceChildren(...content);
  return controller.signal;
}

/**
 * Replaces an element's content with the result of build, or with its error. The old content goes first, so that none of its
 * buttons stays under a new request.
 * @param {string} id
 * @param {(signal: AbortSignal) => Promise<Content[]>} build
 * @returns {Promise<void>}
 */
export async function render(id, build) {
  const element = getElement(id);
  const signal = replaceContent(id, createElement('p', 'hint', 'Loading…'));
  element.ariaBusy = 'true';
  const content = await build(signal).catch((error) => [createError(error)]);
  if (!signal.aborted) {
    element.replaceChildren(...content);
    element.ariaBusy = 'false';
  }
}

/**
 * Calls poll after each interval until it returns false or signal aborts.
 * @param {number} intervalMilliseconds
 * @param {() => Promise<boolean>} poll
 * @param {AbortSignal} [signal]
 * @returns {Promise<void>}
 */
export async function repeatPoll(intervalMilliseconds, poll, signal) {
  while (!signal?.aborted && (await poll())) {
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}

/**
 * Sets a form's fields, and notifies the form as if the operator had typed them.
 * @param {string} formID
 * @param {Record<string, string>} values
 * @returns {HTMLFormElement}
 */
export function fillForm(formID, values) {
  const form = /** @type {HTMLFormElement} */ (getElement(formID));
  Object.entries(values).forEach(([name, value]) => (getInput(formID, name).value = value));
  form.dispatchEvent(new Event('input'));
  return form;
}

/**
 * Calls onSubmit with the form's fields that are not empty, and the value of the button.
 * @param {string} id
 * @param {(parameters: import('./api.mjs').Parameters, buttonValue: string) => void} onSubmit
 * @returns {HTMLFormElement}
 */
export function handleForm(id, onSubmit) {
  const form = /** @type {HTMLFormElement} */ (getElement(id));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const fields = [...form.querySelectorAll('input')].filter((input) => input.value.trim() !== '');
    onSubmit(Object.fromEntries(fields.map((input) => [input.name, [input.value.trim()]])), event.submitter?.getAttribute('value') ?? '');
  });
  return form;
}

/**
 * @param {string} principal
 * @param {string | undefined} account
 * @returns {string}
 */
export function describePrincipal(principal, account) {
  return account ? `${principal} (${account})` : principal;
}

/**
 * Returns a UTC time of the JSON results without its fraction.
 * @param {string} time
 * @returns {string}
 */
export function formatSecond(time) {
  return `${time.slice(0, 19)}Z`;
}
