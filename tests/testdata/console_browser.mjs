// Precedes each scenario of the console. It runs in tools/typescript, which has the browser's driver.
import assert from 'node:assert/strict';
import puppeteer from 'puppeteer-core';

const browser = await puppeteer.launch({
  executablePath: process.env.CHROMIUM,
  timeout: 120_000,
  args: ['--no-sandbox', '--no-proxy-server', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1'],
});
const page = await browser.newPage();
/** @type {string[]} */
const questions = [];

/** @type {(id: string) => Promise<string>} */
const getText = (id) => page.$eval(`#${id}`, (element) => element.textContent);
/** @type {(id: string, text: string) => Promise<unknown>} */
const waitForText = (id, text) =>
  page.waitForFunction((id, text) => document.getElementById(id)?.textContent.includes(text), {}, id, text).catch(async (error) => {
    throw new Error(`#${id} lacks "${text}": ${await getText(id)}`, { cause: error });
  });
/** @type {(label: string) => string} */
const selectButton = (label) => `::-p-xpath(//button[starts-with(., "${label}")])`;
/** @type {(label: string) => Promise<void>} */
const clickButton = (label) => page.locator(selectButton(label)).click();
/** @type {(label: string) => Promise<void>} */
const requireNoButton = async (label) => assert.ok(!(await page.$(selectButton(label))), `the page offers "${label}"`);
/** @type {(operation: string, account: string) => Promise<void>} */
const clickFirstBar = (operation, account) =>
  page.locator(`::-p-xpath(//div[@id="timeline"]//tr[contains(., "${operation}") and contains(., "${account}")]//*[local-name()="rect"])`).click();
/** @type {(formID: string, values: Record<string, string>) => Promise<void>} */
const fillForm = async (formID, values) => {
  for (const [name, value] of Object.entries(values)) {
    await page.locator(`#${formID} [name=${name}]`).fill(value);
  }
};
/** @type {() => Promise<string>} */
const getJobID = async () => (await getText('job')).match(/restore-\w+/)[0];
/** @type {(name: string) => Promise<void>} Waits until the test has run one of its steps. */
const runTestStep = async (name) => assert.ok((await fetch(`${process.env.STEP_URL}/${name}`)).ok);

/**
 * @param {() => Promise<void>} scenario
 * @returns {Promise<void>}
 */
async function runScenario(scenario) {
  try {
    const errors = [];
    page.on('pageerror', (error) => errors.push(error.message));
    page.on('dialog', (dialog) => {
      questions.push(dialog.message());
      dialog.accept();
    });
    page.setDefaultTimeout(60_000);
    await page.setViewport({ width: 1400, height: 900 });
    await scenario();
    assert.deepEqual(errors, []);
  } finally {
    await browser.close();
  }
}
