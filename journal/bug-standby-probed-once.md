# The client probed its standby once

**Found by** a flaky test ([flaky-tests.md](flaky-tests.md)), which was then given 100 samples first instead of a fix.

**Cause.** A gateway counts as slow only against the fastest one. If the standby's only sample was slow, the used gateway could degrade to four times that without being left.

**Fix.** While a used gateway answers checks in over 5 ms, an unused one is probed every second. Probing always would add 10,000 checks/s for a fleet of that many clients, and below 5 ms no answer counts as slow anyway.

At first each probe moved the estimate by a quarter, so the correction needed five fast probes, and the test timed out once on a host with a load average of about 200. One fast probe now replaces the estimate.

**Test.** `TestChecksLeaveAGatewayThatIsSlowerThanAnother` has lost the 100 samples, and now makes the first one slow.

**Cost.** One probe per second and slow gateway.
