# A trusted older disk served revoked tokens

**Found by.** A model-run review of the code.

**How it showed.** If no gateway, copy or store contradicted an older disk, `trust-disk` served at once, and tokens whose revocations it lacked were valid.

**Cause.** No evidence of a loss counted as evidence of none. An older disk whose later writes only the absent voter has looks like a current one.

**Fix.** Every such shard is quarantined. The row lists the voters that did not answer, and where the source's log ended. A returning voter reports its own end with its [merge](bug-returned-machine-kept-its-revocations.md). If all are included,
and nothing else contradicted the disks, the quarantine ends: that is the evidence on which an ordinary reboot resumes. Logs are compared by Raft term and index, so another tail of the same length does not pass.

**Test.** `TestTrustedOlderDiskWithoutAnObserverIsQuarantined`, `TestTrustingIntactDisksLosesNoHistoryAndNeedsNoAcceptance`, `TestTrustedQuarantineEndsOnlyIfTheAbsentVoterHasNoFurtherWrite`.

**Cost.** After a reboot during a zone's outage, checks need a second command, `recovery accept`. So they do if the absent store returns with one uncommitted entry more.
