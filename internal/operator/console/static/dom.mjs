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
 * @param {string[]} header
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

/** @type {Map<string, symbol>} */
const latestRenders = new Map();

/**
 * Replaces an element's content with the result of build, or with its error. The result of an earlier call is dropped.
 * @param {string} id
 * @param {() => Promise<Content[]>} build
 * @returns {Promise<void>}
 */
export async function render(id, build) {
  const element = getElement(id);
  const call = Symbol(id);
  latestRenders.set(id, call);
  element.ariaBusy = 'true';
  const content = await build().catch((/** @type {Error} */ error) => [createElement('p', 'bad', error.message)]);
  if (latestRenders.get(id) === call) {
    element.replaceChildren(...content);
    element.ariaBusy = 'false';
  }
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
