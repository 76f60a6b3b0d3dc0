# Mixed batches took the turns of revocation batches

**Found by** a model-run test.

**How it showed.** 60 callers posted JSON batches of one revocation followed by 9,999 issuances. Of 16 batches of 300 revocations from the same principal, 9 were refused as overloaded.

**Cause.** A batch takes its [turn before it is decoded](batch-admission.md), and its first operation selected the limiter. The mixed batches held the shares of revocations until they were decoded.

**Fix.** The gateway reads the kind of each encoded operation, and stops at the first that is no revocation. None of 32 such batches was refused in two runs.

**Test.** `TestEncodedBatchIsARevocationOnlyIfEveryOperationIs`.

**Cost.** A batch that starts with another kind is not scanned. For a batch of revocations, in one run on a busy machine:

| Operations | Protobuf scan | JSON scan | JSON decoding, for comparison |
|---|---|---|---|
| 1,000 | 0.09 ms | 0.6 ms | 3.9 ms |
| 10,000 | 0.8 ms | 4.4 ms | 40 ms |
