# A malformed filter is an error, not an empty answer

**Problem.** `vault timeline --principal cleanup` printed "no archived write matches", and `vault history token:tid1_...` an empty table. In an incident, both read as proof that a credential wrote nothing. A model-run trial met the second.

The command line filtered the timeline itself, so the vault never saw the value. Checking it there too would have been smaller, but would leave each other caller to repeat the check.
The request now carries the principal and the operation. The vault rejects any value that no write can have, and every vault command exits with 2 for that. A vault of the previous release ignores the two fields, and returns all series.

A prefix that no name can have, such as `/payments/`, and a list in one principal are refused for restores too. The bounds of a range stay free, because `~` is a useful one.
`token:ID` is a valid account name, but it is how the timeline prints a token, so the history takes it as that token.

With the first copy down, its `UNAVAILABLE` hid the others' refusal, so a refusal now takes precedence. `TestMalformedFilterOfAVaultOrRestoreCommandIsAUsageError` runs with that copy killed.
