// Undoes a theft and a runaway job in the console.
await runScenario(async () => {
  const { CONSOLE_URL, HOSTILE_SCOPE, SCREENSHOT_FILE } = process.env;
  await page.goto(CONSOLE_URL.split('#')[0]);
  await waitForText('timeline', 'the key is missing or wrong');
  await page.goto(CONSOLE_URL);
  await waitForText('cluster-summary', 'Cluster: healthy');
  await waitForText('vault-summary', '3 of 3');
  assert.equal(new URL(page.url()).hash, '');

  await clickFirstBar('delete_account', 'admin/cleanup');
  await waitForText('events', 'delete_account');
  await page.keyboard.down('Shift');
  await clickFirstBar('update_account', 'admin/provisioner');
  await page.keyboard.up('Shift');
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
  await waitForText('job', 'Approve');
  await page.screenshot({ path: SCREENSHOT_FILE, fullPage: true });

  // A second operator reviews the job by its ID.
  const jobID = await getJobID();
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
});
