// Checks that the console revokes exactly the principal that it names, and says what it has not revoked.
await runScenario(async () => {
  const { CONSOLE_URL, THIEF, MISTYPED_PRINCIPAL } = process.env;
  await page.goto(CONSOLE_URL);
  await waitForText('cluster-summary', 'as seen from ');
  assert.match(await getText('cluster-summary'), /as seen from [abc]1$/);
  await page.waitForSelector('#timeline .axis text');
  assert.match(await page.$eval('#timeline .axis text', (label) => label.textContent), /^\d\d:\d\d/);

  await fillForm('revoke-form', { 'issued-by': THIEF, since: '--since' });
  await clickButton('List its tokens');
  await waitForText('revocation', '"Since"="--since"');
  await fillForm('search-form', { 'unused-for': 'long' });
  await clickButton('Tokens');
  await waitForText('search', '"long" for "Unused for"');

  await fillForm('revoke-form', { 'issued-by': MISTYPED_PRINCIPAL, since: '1h ago' });
  await clickButton('List its tokens');
  await waitForText('revocation', 'nothing matched');
  await requireNoButton('Revoke the principal');

  await clickFirstBar('issue_token', 'admin/team');
  await clickButton('List its tokens');
  await waitForText('revocation', '(admin/team)');
  await clickFirstBar('delete_account', 'admin/thief');
  await requireNoButton('Revoke the principal');
  await clickButton('Plan');
  await waitForText('plan', `Restore ALL accounts that ${THIEF} (admin/thief) changed.`);
  await waitForText('plan', `Blocked while the job is open: ${THIEF} (admin/thief).`);

  await clickButton('List its tokens');
  await waitForText('revocation', '1 tokens descend');
  await clickButton('Include the earlier tokens');
  await waitForText('revocation', '2 tokens descend');
  assert.match(await getText('revocation'), /Already revoked: 0. Client secrets: 1.[^]*Zactive[^]*Zactiveclient secret/);
  await runTestStep('stop-vault');
  await clickButton('Revoke the principal');
  assert.match(questions.at(-1), /admin\/thief/);
  await waitForText('revocation', 'is revoked, but its tokens may still be VALID');
  await runTestStep('start-vault');
  await clickButton('Try again');
  await waitForText('revocation', 'Revoked the principal and 2 tokens.');
  await clickButton('List its tokens');
  await waitForText('revocation', 'Already revoked: 2.');
});
