// Undoes a theft and a runaway job in the console. It runs in tools/typescript, which has the browser's driver.
import assert from 'node:assert/strict';
import puppeteer from 'puppeteer-core';

const { CHROMIUM, CONSOLE_URL, HOSTILE_SCOPE, SCREENSHOT_FILE } = process.env;
const browser = await puppeteer.launch({
  executablePath: CHROMIUM,
  timeout: 120_000,
  args: ['--no-sandbox', '--no-proxy-server', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1'],
});
try {
  const page = await browser.newPage();
  const errors = [];
  page.on('pageerror', (error) => errors.push(error.message));
  page.on('dialog', (dialog) => dialog.accept());
  page.setDefaultTimeout(60_000);
  await page.setViewport({ width: 1400, height: 900 });
  const waitForText = (id, text) =>
    page.waitForFunction((id, text) => document.getElementById(id).textContent.includes(text), {}, id, text).catch(async (error) => {
      throw new Error(`#${id} lacks "${text}": ${await page.$eval(`#${id}`, (element) => element.textContent)}`, { cause: error });
    });
  const clickButton = (label) => page.locator(`::-p-xpath(//button[starts-with(., "${label}")])`).click();
  const clickFirstBar = (operation, account) =>
    page.locator(`::-p-xpath(//div[@id="timeline"]//tr[contains(., "${operation}") and contains(., "${account}")]//*[local-name()="rect"])`).click();

  await page.goto(CONSOLE_URL.split('#')[0]);
  await waitForText('timeline', 'the key is missing or wrong');
  await page.goto('about:blank');
  await page.goto(CONSOLE_URL);
  await waitForText('cluster-summary', 'Cluster: healthy');
  await waitForText('vault-summary', '3 of 3');
  assert.equal(new URL(page.url()).hash, '');

  await clickFirstBar('delete_account', 'admin/cleanup');
  await waitForText('events', 'delete_account');
  await clickFirstBar('update_account', 'admin/provisioner');
  await waitForText('events', `+${HOSTILE_SCOPE}`);
  assert.equal(await page.$('#events img'), null);

  await clickButton('List its tokens');
  await clickButton('Revoke the principal');
  await waitForText('revocation', 'Revoked the principal and 10 tokens.');

  await page.type('#plan-form [name=prefix]', 'pay/');
  await clickButton('Plan');
  await waitForText('plan', '11 legitimate tokens are removed.');
  await clickButton('Open this restore');
  await waitForText('job', 'is open');
  await page.screenshot({ path: SCREENSHOT_FILE, fullPage: true });

  // A second operator reviews the job by its ID.
  const [jobID] = (await page.$eval('#job', (element) => element.textContent)).match(/restore-\w+/);
  await page.reload();
  await page.locator('#job-form input').fill(jobID);
  await clickButton('Review');
  await waitForText('plan', '30 recreated, 10 reverted');
  await clickButton('Approve');
  await waitForText('job', 'is finished');

  await page.type('#search-form [name=prefix]', 'pay/5');
  await clickButton('Accounts');
  await waitForText('search', 'pay/59');
  await page.locator('#search-form [name=prefix]').fill('admin/');
  await clickButton('Tokens');
  await waitForText('search', 'revoked');
  assert.deepEqual(errors, []);
} finally {
  await browser.close();
}
