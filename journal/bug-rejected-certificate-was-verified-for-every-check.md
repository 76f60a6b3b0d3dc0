# A rejected certificate was verified again for every check

**Found by** a model-run review.

**Symptom.** An accepted certificate cost 0.2 µs for each check, and a denied one 112 µs, on the event loop. Denying a busy fleet would take about seven cores.

**Cause.** Only successes were cached.

**Fix.** A rejection is cached for a second, in the value that a reload replaces. Its key is a hash of the whole chain: with the leaf alone, anyone who has a
public certificate could present it with a wrong intermediate, and lock out its holder. The lifetime is short because a certificate may not be valid yet.

The first version also applied a rejection to earlier times, about which `vault status` asks to identify a node whose certificate has expired.
`TestVaultStatusShowsTheGapOfANodeWithAnExpiredCertificate` caught that.

**Cost.** Such a certificate is accepted up to a second late.

**Test.** `TestRejectedChainIsNotVerifiedForEveryCheck`, which counts allocations. `BenchmarkRejectedChain` took 131 µs before and 0.8 µs after, in one run each on busy cores.
