# A verification passed with a lost segment

**Found by.** A model-run test of the operator's tools.

**How it showed.** Every copy had lost a segment, and `vault events` had found that first. `vault verify` then exited with 0 and reported `intact: true`, also offline.

**Cause.** A verification skipped every manifest that was signed as lost, whether or not its content had been refilled.

**Fix.** It lists each such object as damage while its entries lie in a gap, or the state of its image is unknown. For an unreadable manifest it uses the bounds that the neighbouring ones give.

**Test.** `TestFailedReadReportsTheExactGapInEveryCopy`.

**Cost.** One read for each lost manifest. After a loss that nothing can repair, the command fails until that history expires.
