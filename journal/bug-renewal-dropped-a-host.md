# The documented renewal dropped the load balancer's name

**Found by** a model-run trial of the deployment guide.

**Symptom.** After the documented renewal, callers that verify the load balancer's name failed their handshakes. The release archive also lacked the changelog,
which the upgrade guide says to read first.

**Cause.** `issue-certificate` took only the hosts of its flags, while `cluster init --host` had added others. The archive's list of files omitted the changelog.

**Fix.** A renewal keeps, and prints, the hosts of the certificate of the same role and name that it replaces. The archive has the changelog.

**Cost.** Dropping a host now needs the old file deleted first.

**Tests.** `TestRenewalKeepsTheHostsOfTheReplacedCertificate` and `TestReleaseArchiveRunsTheDemo`.
