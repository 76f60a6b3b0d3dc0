# An overtaken batch doubled the target latency

**Found by** a model-run test.

**How it showed.** The batch limiter's overload test exceeded its latency bound when later batches reached the mock server before the first one.

**Cause.** The [target](batch-admission.md) is at least twice the latency of the last batch that started alone. That latency included the later batches which overtook it. No batch starts alone
during an overload, so the target stayed doubled until its end.

**Fix.** The first result after such a start sets the base latency, provided that it is that batch's own or that the batch still runs. A slow disk delays the overtaking batch too, and still raises the target.

**Test.** `TestOvertakenFirstBatchDoesNotRaiseTheTarget`.

**Cost.** One pointer for each limiter.
