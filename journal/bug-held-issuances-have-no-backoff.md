# Held issuances were repeated every 25 ms

**Found by** a model's review of [issuance holds](bug-prefix-revocation-spares-earlier-tokens.md). No overload was observed.

**Symptom.** A hold of 5 s made a gateway send each waiting request 200 times, and the leader evaluate it as often.

**Cause.** The hold shared the retry interval of a change of leader.

**Fix.** The wait grows by 25 ms with each held attempt, up to 250 ms, which makes 25 attempts. Other retries keep their interval.

**Test.** `TestOnlyAPausedIssuanceIsRepeatedWithABackoff`.

**Cost.** After a long hold, an issuance resumes up to 250 ms late.
