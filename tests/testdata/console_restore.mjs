// Checks that the console approves exactly the job that it shows, with both profiles and with each single one.
await runScenario(async () => {
  const { CONSOLE_URL, LIVE_CONSOLE_URL, VAULT_CONSOLE_URL, TARGET_TIME, THIEF, AFTER_THEFT_TIME } = process.env;
  await page.goto(CONSOLE_URL);
  await fillForm('plan-form', { to: AFTER_THEFT_TIME, prefix: 'stolen/', principals: THIEF });
  await clickButton('Plan');
  await clickButton('Open this restore');
  await waitForText('job', 'Accept that undone writes');
  assert.ok(await page.$eval(selectButton('Approve'), (button) => button.disabled));
  await page.click('#job [name=accept-reinstated-writes]');
  await clickButton('Approve');
  await waitForText('job', 'is finished');

  await page.goto('about:blank');
  await page.goto(CONSOLE_URL);
  await fillForm('plan-form', { to: TARGET_TIME });
  await clickButton('Plan');
  await waitForText('plan', 'ALL accounts');
  await fillForm('plan-form', { prefix: 'shop/' });
  await requireNoButton('Open this restore');
  await clickButton('Plan');
  await waitForText('plan', 'Accounts: 0 recreated, 1 reverted, 0 removed.');
  await waitForText('plan', '+kms:decrypt -read');

  await runTestStep('write-before-opening');
  await clickButton('Open this restore');
  await waitForText('job', 'Approve');
  await waitForText('plan', 'Accounts: 0 recreated, 1 reverted, 1 removed.');
  await waitForText('job', 'with prefix shop/');
  await runTestStep('write-after-opening');
  await page.reload();
  await clickButton('Inspect');
  await clickButton('Approve');
  assert.match(questions.at(-1), /with prefix shop\/[^]*Accounts: 0 recreated, 1 reverted, 1 removed/);
  await waitForText('job', 'is finished');
  await waitForText('job', '0 kept, 1 undone, 0 in conflict');

  await page.goto(LIVE_CONSOLE_URL);
  await waitForText('vault-summary', 'no profile');
  await fillForm('plan-form', { to: TARGET_TIME, prefix: 'team/' });
  await clickButton('Plan');
  await clickButton('Open this restore');
  await clickButton('Cancel the job');
  await waitForText('job', 'is cancelled');
  await clickButton('Plan');
  await clickButton('Open this restore');
  await waitForText('job', 'is open');
  await requireNoButton('Approve');
  const jobID = await getJobID();

  await page.goto(VAULT_CONSOLE_URL);
  await waitForText('cluster-summary', 'no profile');
  await fillForm('plan-form', { to: TARGET_TIME, prefix: 'team/' });
  await clickButton('Plan');
  await waitForText('plan', 'team/new');
  await requireNoButton('Open this restore');
  await waitForText('open-jobs', jobID);
  await fillForm('job-form', { argument: jobID });
  await clickButton('Review');
  await clickButton('Approve');
  await waitForText('job', 'is finished');

  await page.goto(LIVE_CONSOLE_URL);
  await fillForm('job-form', { argument: jobID });
  await clickButton('Review');
  await waitForText('job', 'is finished');
  await fillForm('search-form', { prefix: 'many/' });
  await clickButton('Accounts');
  await clickButton('Show more');
  await waitForText('search', 'many/249');
  await fillForm('search-form', { scope: 'absent' });
  await clickButton('Accounts');
  await waitForText('search', 'only by prefix');
});
