# The console acted on something other than what it showed

**Found by** a model-run test in Chromium.

**How it showed.** A plan said "0 removed", and its job removed 12 records that were written before the opening. The review of an open job listed later writes that the
job keeps. A dimmed button of an earlier plan opened a restore of all accounts under the plan of one prefix. A form named the thief above a button that revoked another
principal's tokens. A revocation that failed halfway showed only a dial error. With one profile, nobody could open or follow a job.

**Causes.**

1. The vault could only compare a target time with the present, whereas a job compares it with its fences. `restore approve` and `restore run` had the same fault.
2. A result and its buttons stayed on the page until the next result arrived, and outlived changes of their form.
3. The page did not know which profiles it had.

**Fix.**

- `PlanRestoreRequest.job_id` makes the vault plan at the job's fences, with the checks of an approval. `restore approve` and `restore plan --job` use it. An interactive
  `restore run` plans again after the opening, and asks again if the counts differ. The plan repeats the job's ID, so a caller notices a vault that ignores the field.
- The page removes a result when its form changes or its replacement is requested. It offers the approval only with the diff of that job, and each confirmation repeats
  the range, the time or the principal's account.
- A click on the chart replaces the selection. A dry run of `--issued-by` reports earlier issuances, and the page offers to include them. It does not move the time by
  itself, because the earlier tokens of a stolen provisioner are legitimate.
- The page lists the open jobs, keeps polling after a failure, gives its polls a timeout, and does not count a permanent gap as a copy's fault.

An approval that carries a digest of the reviewed diff was considered and not built. The fences already fix the diff, so the job's ID identifies it.

**Tests.** `TestReviewOfAJobIsItsDiffAtTheFence`, `TestRunAsksAgainAfterWritesSinceItsPlan`, `TestConsoleApprovesTheJobThatItShows` and
`TestConsoleRevokesThePrincipalThatItNames`.

**Cost.** The console and an interactive `restore run` compute one more plan, while the job is open. The dry run's search for earlier issuances ends after about 3 s.

**What remains.** If the vault lacks a fence, it compares with the live rows, and the diff can include later writes. The plan says so.
