# `tessaly verify` timed out on a correct history

**Found by** a model-run test: one of 12 short runs with a command that may lose writes, here `rebuild`.

**How it showed.** `linearizability` failed for one account with `found no linearization within timeout=2m0s`.

**Cause.** The quarantine had left seven issuances on that account without a decision. Each may take effect at any later time, and the reads that showed their tokens absent came 6 s and about 100 writes later. The search tried every subset at every position.

**Fix.** A token exists from its issuance until its deletion. So an unanswered issuance or rotation follows each read that finds its token absent before any deletion was sent, and the search starts it there. That removes no valid order, which
`TestPruningKeepsTheVerdict` checks against the plain search. The same history then passed all checkers in 0.7 s.

**Test.** `TestUnknownIssuesOfAbsentTokensDoNotMultiplyTheSearch`.

**Cost.** One pass over an account's operations for each unanswered issuance.
