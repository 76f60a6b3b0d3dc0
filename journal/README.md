# Journal

Each entry records one design decision or investigation: the problem, the options, the measurements and the wrong guesses.
Its figures describe the code at that time. [docs/](../docs/) describes the present.

| Area | Entries |
|---|---|
| Checks | [Freshness](freshness.md), [the gateway's index](validity-index.md), [the client's check path](client-check-path.md), [protocol adapters](protocol-adapters.md), [10,000 connections](many-connections.md), [latency at the standard load](check-latency.md), [garbage collection](garbage-collection.md), [the quorum barrier](quorum-barrier.md), [failover](failover.md), [send times](send-time.md), [the time for expiry](majority-time.md), [required scopes](required-scopes.md), [the index on varied data](compact-index.md), [serving the fleet load](fleet-serving.md), [the agent](agent.md), [the probe stream](probe-stream.md), [a floor without a quorum round](released-floor.md), [the peak rate](peak-checks.md), [a cold start waits for the vault](cold-start-hold.md), [a request ID belongs to a shard](request-ids-per-shard.md), [checks of a shard that is down](shard-outage.md), [a model-run test of cold starts, forks and six voters](testing-cold-starts-and-voters.md), [one barrier per gateway](single-barrier.md), [one event loop for checks and probes](event-loops.md), [HTTP checks on the poller](http-on-the-poller.md), [each token's last use](last-use.md), [evicting expired tokens](expiry-horizon.md), [checkpoints and paced loads](gateway-start.md), [refusing checks by the age of their queue](queue-age-shedding.md), [capacity under the fleet load](fleet-capacity.md), [where the fleet's time goes](where-the-time-goes-fleet.md), [scheduling the runners](runner-scheduling.md), [prefetching connections](prefetching-connections.md), [the cost of one check](single-check-cost.md), [the messages of probes](probe-messages.md), [the fleet's failover](fleet-failover.md), [probation on saturated hosts](probation-on-saturated-hosts.md) |
| Writes | [Request evaluation](request-evaluation.md), [the store's write path](store-write-path.md), [the cost of a write](write-path-cost.md), [the state database](state-database.md), [overload](overload.md), [delayed writes](delayed-writes.md), [quotas](quotas.md), [input that was ignored](ignored-input.md), [importing tokens](token-import.md), [a write's wake-ups](write-wake-ups.md), [conditions and scopes with presence](fields-with-presence.md), [a prefixed writer needs a grant to add a scope](granting-scopes.md), [which gateway's memory limits the registry](median-index-limit.md), [prefix revocations as a sequence of attempts](prefix-revocation-attempts.md), [the token endpoint refuses from the index, and the leader decides](token-endpoint.md), [client secrets and federation rules are token rows](token-parents.md), [authenticating a write from a recent proof](provisional-authorization.md), [a forwarded revocation in one round trip](commit-offers.md), [the waits of a revocation](revocation-latency.md), [what remains of a write's cost](write-cost-floor.md), [the sweep's rate](sweep-rate.md), [rule names are claimed on every shard](federation-rule-names.md), [what a write allocates](write-allocations.md), [what it reads](write-reads.md), [what compactions rewrite](write-amplification.md), [admission of batches](batch-admission.md) |
| Replication | [The Raft log](raft-log.md), [the Raft host](raft-host.md), [the cost of replication](replication-cost.md), [confirming leadership for a barrier](barrier-confirmation.md), [restarting from an older disk](disk-verification.md), [membership and placement](placement.md), [connections and certificates](node-transport.md), [shared links](shared-links.md), [leaders that cannot serve](blocked-leaders.md), [trusting a disk](trusting-disks.md), [the spare follower](spare-follower.md), [packet loss](packet-loss.md), [fan-out](fan-out.md), [dialing names with stale records or silent nameservers](dialing.md), [one minimum format level replaces the fallbacks for earlier releases](one-minimum-format-level.md), [verifying a disk by a majority](verification-by-majority.md), [more than one voter per zone](voters-per-zone.md), [the cost of idle groups](idle-groups.md), [when a voter that answers counts as failed](voters-without-progress.md), [the frames of a write](frames-per-write.md) |
| Vault | [Storage layout](vault-layout.md), [the cost of ingest](vault-ingest.md), [retention and gaps](vault-retention.md), [unarchived entries and exact gaps](vault-backlog.md), [forks and wrong commit times](vault-divergence.md), [a malformed filter is an error, not an empty answer](history-filters.md), [the vault reports history as unverified instead of judging old images](unverified-history.md), [no loss of an object is final](vault-lost-objects.md), [an object is identified by its signed hash](vault-object-identity.md), [a vault node answers probes while it starts](vault-start.md), [index files](vault-index-files.md), [refilling a copy newest first](vault-refill-order.md), [the cost of listing revocations](revocation-list-cost.md), [dividing the backlog among the voters](backlog-across-voters.md), [entries before the image](vault-entries-before-the-image.md) |
| Restores | [The live side](restore-fence.md), [the vault's side](restore.md), [throughput](restore-throughput.md), [pacing](background-pacing.md), [rebuild and forced recovery](disaster-recovery.md), [wrong restores in the first release](restore-correctness.md), [only a recovery ends a fork](fork-needs-a-recovery.md), [a merge only adds revocations](merge-only-adds-revocations.md), [a second restore brings back what the first has undone](reinstated-writes.md), [`trust-disk` asks about a disk's former host](trusted-disk-former-host.md), [what callers wait for during bulk work](bulk-work.md), [the rules that a restore may recreate](restored-federation-rules.md), [bursts of bulk writes on a disk](bulk-disk-bursts.md), [a step gives no new access](restore-gains-no-access.md) |
| Operations | [Operator procedures](operator-procedures.md), [how the other operations scale](operation-scaling.md), [limits of the public listeners](listener-limits.md), [memory of calls](memory-budgets.md), [proxies during a fault](connection-draining.md), [the layout of the code](code-layout.md), [the image and the Helm charts](kubernetes.md), [readiness under partial faults](readiness.md), [gateways that join and leave by themselves](gateway-membership.md), [events, revocation by issuer, and the console](investigation.md), [tracing issued tokens](tracing-issued-tokens.md) |
| Measurement | [Baselines](baseline.md), [The load generator](load-generator.md), [PostgreSQL and Valkey](peer-comparison.md), [the link proxy](link-proxy.md), [separate machines](separate-machines.md), [the first release](performance-first-release.md), [the second release](performance-second-release.md), [varied data](varied-data.md), [the fleet load](fleet-load.md), [nine machines](nine-machines.md), [the full-size restore](full-size-restore.md), [library replacements](library-replacements.md), [the cost of the simplifications and the voter rules](cost-of-format-level-5.md), [the cost of six voters](cost-of-six-voters.md), [check and revocation results](check-and-revocation-results.md), [one large region on separate machines](separate-machines-second-run.md), [the final results](final-results.md), [the cost of the fixes since 61c3ceb4](cost-of-format-level-6.md), [where the time goes at full size](where-the-time-goes-full-size.md), [the harness's share of the tail](harness-floor.md), [breaking points](breaking-points.md), [failures at full size](full-size-outage-and-recovery.md), [the speed against 61c3ceb4](speed-results-against-61c3ceb4.md) |
| Testing | [Tests on real processes](real-process-tests.md), [bugs found by fault tests](fault-findings.md), [verification](verification.md), [verifying operator commands and upgrades](verification-of-lossy-commands.md), [simulating whole nodes](simulation.md), [the cost of the suite](test-suite-cost.md), [flaky tests](flaky-tests.md), [process tests under stalls](process-tests-under-stalls.md), [regression tests on the release](regression-tests-on-the-release.md), [verifying imports](verification-of-imports.md), [verifying failover](verification-of-failover.md), [the check of the second release](verification-of-the-second-release.md), [a short test suite, and concurrent steps in CI](ci-duration.md), [an independent test of revocations, request IDs, grants and restore plans](independent-test-of-revocations-and-requests.md), [a soak of the two model tests](model-soak.md), [a model-run test of the barrier and the token endpoint](testing-the-barrier-and-the-token-endpoint.md), [the final check of the promises](final-promise-check.md), [the other final checks](final-checks.md), [the checks of the release after 61c3ceb4](verification-of-the-fixes.md), [results that were unexplained](unexplained-results.md) |
| Reviews by a language model | [The live path](review-live.md), [the vault and restores](review-vault.md), [the speed work](review-speed-work.md), [the network path](review-transport.md), [probes, callbacks and fan-out](review-fleet-work.md), [changed tests](review-of-changed-tests.md), [the manual's caveats](review-of-caveats.md) |
| Reviews against the libraries' sources, by a language model | [Gateway and network](review-final-edge.md), [Raft](review-final-core.md), [store](review-final-store.md), [vault](review-final-vault.md), [commands and tools](review-final-tools.md) |

## Bugs

One entry per bug. [Known issues](../docs/known-issues.md) lists those that are open, and [the cost of the fixes](cost-of-the-fixes.md) has their joint measurement.

- [The acceptance ignored a copy that missed the approval](bug-acceptance-ignored-returned-copy.md)
- [An acceptance waited for every shard, and a large one never ended](bug-acceptance-never-ends.md)
- [An acceptance timed out on the prefix revocations of an earlier release](bug-acceptance-timed-out-on-old-prefix-rows.md)
- [The acceptance took an older vault's silence for agreement](bug-acceptance-trusted-older-vault.md)
- [The acceptance used the operator's clock](bug-acceptance-used-operator-clock.md)
- [Updates of a busy account stalled a gateway](bug-account-updates-stall-gateway.md)
- [The admin route overrode a prefix route below it](bug-admin-route-overrides-prefix-routes.md)
- [Unrelated admin tokens shared one history quota](bug-admin-tokens-shared-one-history-quota.md)
- [An agent accepted a credential that can write](bug-agent-accepted-a-credential-that-can-write.md)
- [The agent answered 403 for its own certificate, and 503 on a half-closed connection](bug-agent-blamed-the-callers-token.md)
- [The agent and a gateway disagreed on a secret that is not UTF-8](bug-agent-differs-for-a-secret-that-is-not-utf-8.md)
- [The agent obtained no token through a load balancer](bug-agent-ignored-its-profile.md)
- [The agent was ready with an expired token](bug-agent-was-ready-with-an-expired-token.md)
- [The approval ignored a store that had returned with a newer log](bug-approval-ignored-newer-replica.md)
- [An approval installed an abandoned epoch over an intact survivor](bug-approval-installed-abandoned-epoch.md)
- [An approval just after a rebuild omitted a shard](bug-approval-outran-a-seed.md)
- [`recovery approve` succeeded although a shard still waited](bug-approval-succeeded-without-a-shard.md)
- [Archived bytes counted twice against the vault's space](bug-archived-bytes-counted-twice.md)
- [A write took effect again after a recovery](bug-attempt-outlived-a-recovery.md)
- [The Go client never completed a long batch of revocations by SHA-256](bug-attempt-timeout-never-grew.md)
- [An auditor's timeline printed errors, and a rule expired in 2106](bug-auditor-and-event-output.md)
- [Backups from before the bootstrap served an empty shard](bug-backup-from-before-the-bootstrap.md)
- [Backups from a pending recovery skipped the cold-start wait](bug-backups-from-a-pending-recovery.md)
- [An overload of batches was never refused](bug-batch-overload-collapses-goodput.md)
- [A restore's block ended on each shard as it finished](bug-block-ended-per-shard.md)
- [`--block` of an expired token gave its account access back](bug-block-of-an-expired-token.md)
- [Blocking a thief's admin tokens left accounts damaged, or was silently partial](bug-block-of-descendants.md)
- [A restore recreated deleted tokens of a blocked token's account](bug-block-recreated-sibling-tokens.md)
- [A drain without a target gave no reason](bug-blocked-drain-gave-no-reason.md)
- [A restore brought back a blocked thief's undone tokens](bug-blocked-principals-writes-came-back.md)
- [A store that was killed during the bootstrap left a shard waiting](bug-bootstrap-replica-from-a-contact.md)
- [A brief delay moved a store's leaders, and balancing moved more](bug-brief-delay-moves-leaders.md)
- [A broad route opened the admin paths](bug-broad-route-opened-the-admin-paths.md)
- [Reads of a bucket were sequential](bug-bucket-reads-were-sequential.md)
- [The memory budgets ignored the limit of the process](bug-budgets-ignore-memory-limit.md)
- [Imports and restores outran a vault copy](bug-bulk-work-outran-a-vault-copy.md)
- [One busy token filled its buffer of uses](bug-busy-token-filled-its-use-buffer.md)
- [A CA bundle with a byte order mark lost its first CA](bug-ca-bundle-loses-a-ca.md)
- [The charts refused zone labels, public issuers and larger volumes](bug-charts-refused-ordinary-setups.md)
- [The Go client forgot a write whose outcome was unknown](bug-client-forgets-an-unknown-write.md)
- [The Go client kept a rotated admin token for a request ID](bug-client-keeps-rotated-admin-token.md)
- [The Go client's own limit refused revocations](bug-client-limit-refuses-revocations.md)
- [The Go client retried the check of a quarantined token](bug-client-retried-a-quarantined-check.md)
- [A step of the host's clock emptied the interval that a recovery may lose](bug-clock-step-emptied-the-loss-interval.md)
- [After a corrected clock step, valid tokens counted as expired](bug-clock-step-expires-valid-tokens.md)
- [A node whose log reader had ended died at the next failure of another](bug-closed-log-pipe-kills-node.md)
- [Timeouts ended the cold-start wait](bug-cold-start-timeouts.md)
- [A committed write was answered `PERMISSION_DENIED`](bug-committed-write-answered-as-denied.md)
- [A committed rotation exited with the code of a rejection](bug-committed-write-exits-as-rejected.md)
- [Compactions filled all three disks](bug-compactions-fill-all-disks.md)
- [A concurrent bootstrap crashed a node](bug-concurrent-bootstrap-panicked.md)
- [Two runs of a reissue replaced tokens twice](bug-concurrent-reissues-replaced-twice.md)
- [A configured retention hid an extension from a refilled copy](bug-configured-retention-hid-an-extension.md)
- [Idle connections made a store exit under a low limit on open files](bug-connections-exhaust-open-files.md)
- [The console acted on something other than what it showed](bug-console-acts-on-other-state.md)
- [The console did not report the writes that a job undid](bug-console-hid-overridden-writes.md)
- [The console omitted what an operator needs to read it](bug-console-omitted-context.md)
- [Copied objects stayed unlocked](bug-copied-objects-stayed-unlocked.md)
- [A vault copy backfilled 64 KiB per round trip](bug-copies-exchanged-64-kib-per-round-trip.md)
- [Moves and snapshots could fill a store's disk](bug-copies-filled-a-disk.md)
- [Copies took each other's images](bug-copies-took-each-others-images.md)
- [A copy that was put back from a backup lacked later holds](bug-copy-from-a-backup-lacked-holds.md)
- [A copy had a lost revocation after its one report](bug-copy-had-a-revocation-after-its-report.md)
- [A copy kept an abandoned branch restorable](bug-copy-keeps-an-abandoned-branch.md)
- [A copy with a gap approved undone writes](bug-copy-with-a-gap-approved-undone-writes.md)
- [A crash after an epoch's image lost the stores' backlog](bug-crash-after-an-epochs-image-lost-the-backlog.md)
- [A store in a crash loop was never replaced](bug-crash-loop-was-never-replaced.md)
- [A damaged object in a bucket was never reported or repaired](bug-damaged-bucket-object.md)
- [A flipped bit in metadata-applied stopped the intact replicas](bug-damaged-metadata-applied.md)
- [One dead node of a divided copy blocked an acceptance](bug-dead-node-of-a-copy-blocked-an-acceptance.md)
- [An import that had waited in a frozen gateway took effect](bug-delayed-import-takes-effect.md)
- [A delayed attempt undid a later change of the membership](bug-delayed-operator-calls.md)
- [A delayed attempt undid a later call on a federation rule](bug-delayed-rule-attempts.md)
- [A delayed announcement of a stop prevented a seal](bug-delayed-stop-announcement.md)
- [Deleted accounts freed no index memory](bug-deleted-accounts-kept-index-memory.md)
- [One deleted imported token rejected a whole batch of rotations](bug-deleted-import-rejects-a-batch-of-rotations.md)
- [A deleted token kept a trusted quarantine from ending](bug-deleted-token-prolonged-a-quarantine.md)
- [Deletes freed no space on a full disk](bug-deletes-free-no-space.md)
- [A denied certificate and a removed node kept their access](bug-denied-certificate-kept-its-access.md)
- [An operator that the stores denied could open and cancel restores](bug-denied-operator-opens-restore.md)
- [A denied vault operator sometimes got exit code 3](bug-denied-vault-operator-looked-unavailable.md)
- [`dev start` skipped a node that was exiting](bug-dev-start-skipped-an-exiting-node.md)
- [A revocation by SHA-256 was acknowledged, and its native token stayed valid](bug-digest-revocation-after-a-refusal.md)
- [A disable split a merged rotation](bug-disable-split-a-merged-rotation.md)
- [The vault's disk queue had no bound on a wait](bug-disk-queue-delayed-the-vault.md)
- [A distant client abandoned every healthy gateway](bug-distant-client-abandoned-every-gateway.md)
- [A divergence within one term was not reported](bug-divergence-within-a-term.md)
- [A downgraded store revived tokens that were revoked by SHA-256](bug-downgraded-store-ignored-revocations.md)
- [A store without its Raft log could not be drained](bug-drain-after-lost-raft-directory.md)
- [A drain ended early after a restart](bug-drain-ends-early-after-a-restart.md)
- [A drain waited for a vault copy that did not exist](bug-drain-waited-for-a-second-copy.md)
- [A dry run omitted the refusal for seals](bug-dry-run-omitted-seal-refusal.md)
- [Two processes of one store superseded each other](bug-duplicate-processes-supersede-each-other.md)
- [A seed of an earlier release set no quarantine](bug-earlier-seed-set-no-quarantine.md)
- [A JWT with the algorithm `Ed25519` was refused](bug-ed25519-algorithm-was-refused.md)
- [A vault copy without history passed its verification](bug-empty-copy-passed-verification.md)
- [An empty list of scopes granted every scope](bug-empty-scope-list-grants-every-scope.md)
- [A recovery applied an old log on top of a snapshot](bug-epoch-applied-an-old-log-over-a-snapshot.md)
- [An epoch started below the sequences of earlier ones](bug-epoch-below-earlier-sequences.md)
- [An epoch discarded the vault's backlog](bug-epoch-discarded-vault-backlog.md)
- [Backups from before an approval start their epoch again](bug-epoch-gets-a-second-first-state.md)
- [A follower of the vault's events kept its expired certificate](bug-event-follower-kept-its-certificate.md)
- [`vault events --limit` hid a temporary gap](bug-event-limit-hid-a-gap.md)
- [A blocked thief's token came back once its issuance had expired](bug-expired-issuance-needed-no-acceptance.md)
- [An expired token was valid after the clocks stepped forward](bug-expired-token-valid-after-a-clock-step.md)
- [A store whose flushes failed kept running](bug-failed-flush-keeps-store-running.md)
- [A failed forced recovery took effect at a restart](bug-failed-force-took-effect-later.md)
- [A few revocations by SHA-256 were refused behind their principal's bulk work](bug-few-revocations-waited-for-bulk-work.md)
- [A finished restore was open again after a recovery](bug-finished-restore-reopened.md)
- [A node of the first release was admitted after an import](bug-first-release-node-after-an-import.md)
- [Three fixes each broke a kind of repeat](bug-fixes-broke-three-kinds-of-repeat.md)
- [A flood filled the stores' disks between two samples](bug-flood-filled-a-disk-between-samples.md)
- [A foreign object could take a segment's name](bug-foreign-object-took-a-segment-name.md)
- [A volume size such as 1.2Ti blocked every upgrade](bug-fractional-volume-size-blocked-upgrades.md)
- [Four gaps in the rules for lifetimes](bug-gaps-in-the-rules-for-lifetimes.md)
- [A gateway that could not write its topology kept the old one](bug-gateway-kept-an-unwritable-topology.md)
- [A gateway that was replaced in another zone could not start again](bug-gateway-kept-its-previous-zone.md)
- [A gateway kept loading from a store with a stalled disk](bug-gateway-loads-from-stalled-store.md)
- [A graceful stop closed connections under a slow caller](bug-graceful-stop-test.md)
- [A half-closed connection got 503 on every route but the checks](bug-half-closed-connection-got-503.md)
- [The Go client's hedge could follow the check's timeout](bug-hedge-followed-the-check-timeout.md)
- [Held issuances were repeated every 25 ms](bug-held-issuances-have-no-backoff.md)
- [A hold's name could be a token](bug-hold-name-leaked-a-token.md)
- [A holder's revocation of an invalid token looped or failed](bug-holder-revocation-of-invalid-token.md)
- [An HTTP/2 client that wrote before it read was deadlocked](bug-http2-client-that-writes-first-deadlocks.md)
- [Unread HTTP/2 control frames were outside the memory budgets](bug-http2-control-frames-unbounded.md)
- [Incomplete HTTP/2 headers had no timeout of their own](bug-http2-headers-have-no-timeout.md)
- [A copy with only idle entries won a recovery](bug-idle-entries-won-among-the-copies.md)
- [Introspection ignored a misspelled requirement, and a search refused its filters](bug-ignored-http-parameters.md)
- [An ignored range looked like corruption](bug-ignored-range-looked-like-corruption.md)
- [The check of an image repeated for ever, or waited without an alarm](bug-image-check-repeated-or-waited-silently.md)
- [An image delayed the backlog](bug-image-delayed-the-backlog.md)
- [`token import` imported a secret whose revocation had just failed](bug-import-after-a-failed-revocation.md)
- [An import stored U+FFFD for an unpaired surrogate](bug-import-alters-unpaired-surrogate.md)
- [An import counted a valid secret as expired](bug-import-reports-a-valid-secret-as-expired.md)
- [An imported token had every scope of its account, and no audience](bug-imported-token-gained-every-scope.md)
- [A vault node used the index of another manifest chain](bug-index-of-another-chain.md)
- [`--expected-revision 010` meant revision 8](bug-integer-flags-were-octal.md)
- [An invalid TLS file blocked new entries of the deny list](bug-invalid-tls-file-blocks-deny-list.md)
- [Wrong answers of the investigation commands](bug-investigation-misleads.md)
- [JSON bodies without a credential stopped the cluster](bug-json-decoded-before-authentication.md)
- [A JSON decoding error repeated a pasted token](bug-json-error-repeats-token.md)
- [An enable during a restore revived a disabled admin account](bug-kept-enable-revived-admin-account.md)
- [A kept enable made a recreated token valid](bug-kept-enable-with-recreated-token.md)
- [A kept token regained a withdrawn scope](bug-kept-token-regained-a-scope.md)
- [A document write during a restore revived a token whose parent was deleted](bug-kept-write-revived-a-child-token.md)
- [Kept writes without a step](bug-kept-writes-without-a-step.md)
- [A key rotation as root locked the vault node out of its keyring](bug-key-rotation-changed-the-owner.md)
- [One lagging voter ended the wait of the others](bug-lagging-voter-ends-the-wait.md)
- [One large entry stopped a vault copy on a slow link](bug-large-entry-stopped-a-slow-feed.md)
- [The last uses of tokens had no limit on their memory](bug-last-uses-had-no-memory-limit.md)
- [A manifest upload that completed after a restart stopped a shard](bug-late-manifest-stopped-archiving.md)
- [A late voter lost a revocation, and then ended the wait of the backups](bug-late-voter-ends-the-wait.md)
- [Evidence of a later history stopped nobody](bug-later-history-is-ignored.md)
- [A crash at the end of a joint configuration left a shard without a leader](bug-leaderless-after-joint-exit.md)
- [The revocation of a leaked secret left it valid](bug-leaked-secret-stays-valid.md)
- [An answer from a lease depended on clocks](bug-leases-depend-on-clocks.md)
- [A listing over about 390 shards never fitted the smallest budget](bug-listing-exceeds-the-smallest-budget.md)
- [A store's failure ended a plan or approval](bug-live-rows-not-resumed.md)
- [The simulation and `tessaly verify` had been loosened](bug-loosened-simulation.md)
- [A lost manifest was blamed for an earlier gap](bug-lost-manifest-was-blamed-for-an-earlier-gap.md)
- [A lost revocation covered a later token](bug-lost-revocation-covered-later-token.md)
- [A lost revocation by SHA-256 came back without all of its tokens](bug-lost-wildcard-misses-tokens.md)
- [A malformed batch used up the revocation limit](bug-malformed-batch-uses-revocation-limit.md)
- [A snapshot of a machine's memory skipped the cold-start wait](bug-memory-snapshot-skips-the-wait.md)
- [A voter from a snapshot of its memory votes without its later acknowledgements](bug-memory-snapshot-votes.md)
- [A merge during the cold-start wait counted as a write](bug-merge-counted-as-a-write.md)
- [A merge revoked a deleted token from after a rollback](bug-merge-revoked-a-deleted-token-after-a-rollback.md)
- [A merged rotation outlasted a restore](bug-merged-rotation-outlasted-a-restore.md)
- [The HTTP middleware left the files of multipart uploads](bug-middleware-left-multipart-files.md)
- [The middleware ended a TLS download late, and ran handlers that it could not watch](bug-middleware-timing-at-its-limits.md)
- [The migration guide did not say that it omits tokens with null scopes](bug-migration-guide-omits-null-scopes.md)
- [A store that the majority did not need filled its disk and exited](bug-minority-disk-filled-up.md)
- [The writes of a thief's admin token counted as legitimate](bug-minted-admin-tokens-were-legitimate.md)
- [A copy that missed an epoch reported billions of missing entries](bug-missed-epoch-reported-as-missing-entries.md)
- [A restore accepted a mistyped principal to block](bug-mistyped-block-was-accepted.md)
- [Mixed batches took the turns of revocation batches](bug-mixed-batches-took-revocation-turns.md)
- [The limit of four moves was both too strict and too weak](bug-move-capacity.md)
- [A move or a snapshot deleted the intact replica](bug-move-deleted-the-intact-replica.md)
- [The revocation of a name visited all of its deleted UIDs](bug-name-revocation-visited-every-uid.md)
- [A native token that was revoked by its SHA-256 stayed valid](bug-native-token-revoked-by-digest.md)
- [A vault copy took needless images after an outage](bug-needless-image-after-an-outage.md)
- [A cluster that was bootstrapped again is stopped by the former one's recovery](bug-new-cluster-is-stopped-by-a-former-recovery.md)
- [New fields in JSON responses had no upgrade step](bug-new-json-fields-lacked-an-upgrade-step.md)
- [An OAuth library reported a committed revocation as failed](bug-oauth-library-fails-after-a-revocation.md)
- [The refusal of a secret with a line break had no upgrade step](bug-oauth-line-break-lacked-an-upgrade-step.md)
- [An OAuth revocation of a saved token succeeded without effect](bug-oauth-revocation-without-effect.md)
- [Old addresses after a replacement or a change of address](bug-old-addresses-after-replacement.md)
- [An older disk resumed with a voter that had joined later](bug-older-disk-with-new-voter.md)
- [An older abandoned replica ended a quarantine](bug-older-replica-ended-a-quarantine.md)
- [One credential can take what all callers share](bug-one-credential-takes-shared-limits.md)
- [One gateway's rejection of a certificate stopped its zone](bug-one-gateway-rejects-the-certificate.md)
- [One store could plant rows through the image after a gap](bug-one-store-planted-rows.md)
- [One writer could cost every prefix its history](bug-one-writer-filled-the-vault.md)
- [One store with a wrong clock made every gateway refuse valid tokens](bug-one-wrong-clock-refuses-checks.md)
- [Only the command line required every copy's revocations](bug-only-cli-required-every-copy.md)
- [An opaque request target bypassed Traefik's admin route](bug-opaque-target-bypassed-the-admin-scope.md)
- [An upload and a unary call outlived their token's revocation](bug-open-request-outlived-its-revocation.md)
- [An opened epoch dropped its first writes](bug-opened-epoch-dropped-its-first-writes.md)
- [A vault outage discarded history that fitted on the disks](bug-outage-discarded-history-that-fitted.md)
- [The outgoing voters committed a write after a change of voters](bug-outgoing-voters-committed-alone.md)
- [One Go client executed a chosen request ID twice](bug-overlapping-repeat-runs-twice.md)
- [An overloaded gateway did not recover until the writes stopped](bug-overloaded-gateway-does-not-recover.md)
- [An overloaded gateway answered a stream's checks only after their timeout](bug-overloaded-stream-answers-late.md)
- [One oversized message failed the other calls of a write stream](bug-oversized-message-failed-its-stream.md)
- [An overtaken batch doubled the target latency](bug-overtaken-batch-doubled-the-target.md)
- [Later writes hid the rows that an image lacked](bug-overwritten-rows-hid-a-wrong-image.md)
- [A leader matched its own proposal by length](bug-own-proposal-matched-by-length.md)
- [A repeated revocation by secret was blocked by its own reservation](bug-own-reservation-blocks-repeated-revocation.md)
- [A pause of the gateway counted as a check stream's backlog](bug-pause-counted-as-check-backlog.md)
- [The backlog of a pause counted as an overload](bug-pause-started-an-overload.md)
- [A paused leader took writes on voters that had rebooted](bug-paused-leader-kept-its-proof.md)
- [A paused zone exhausted a check's timeout](bug-paused-zone-exhausts-check-timeout.md)
- [A damaged index or a full disk made Pebble panic](bug-pebble-panics.md)
- [A vault copy signed a gap as permanent although another copy had entries inside it](bug-permanent-gap-skips-run-of-another-copy.md)
- [A pinned log displaced entries that the vault lacked](bug-pinned-log-displaced-the-backlog.md)
- [The plan of a refilling copy omitted a principal's earlier writes](bug-plan-omitted-earlier-writes.md)
- [A power loss after two drains left a shard without a leader](bug-power-loss-after-drains.md)
- [A prefix revocation spared tokens from before its commit time](bug-prefix-revocation-spares-earlier-tokens.md)
- [33 unreleased prefix revocations blocked every check of a shard](bug-prefix-revocations-blocked-every-check.md)
- [A revoker of one prefix could block any import](bug-prefix-revoker-blocks-imports.md)
- [A prepared node widened its listeners](bug-prepared-node-widened-listeners.md)
- [Checks stopped with the leader while a replica moved](bug-probes-follow-the-placement.md)
- [Other spellings of a path bypassed its scope](bug-proxy-paths-bypass-the-admin-scope.md)
- [A quarantine let new tokens of older accounts pass](bug-quarantine-let-new-tokens-pass.md)
- [A group without a quorum waited for a snapshot that could not end](bug-quorum-waited-for-one-snapshot.md)
- [Rate and disk limits depended on one leader's memory](bug-rate-limits-depended-on-one-leader.md)
- [Repeated reboots made an intact disk count as older](bug-reboots-make-disk-older.md)
- [A rebuild admitted a node that reports revoked tokens as valid](bug-rebuild-admitted-an-earlier-release.md)
- [A rebuild dropped entries without an image](bug-rebuild-dropped-entries-without-an-image.md)
- [A rebuild that met an unreadable segment forgot request IDs](bug-rebuild-forgot-request-ids.md)
- [After a rebuild, a rejected rotation revoked its token](bug-rebuild-rejected-a-rotation.md)
- [A rebuild took an unchecked image](bug-rebuild-took-an-unchecked-image.md)
- [Reconnecting callers collapsed an overloaded gateway](bug-reconnects-collapsed-an-overloaded-gateway.md)
- [A recovery ignored a store that the survivor did not list](bug-recovery-ignored-an-unlisted-store.md)
- [A recovery missed the writes in a truncated log](bug-recovery-missed-truncated-writes.md)
- [A recovery takes no revocation from a gateway](bug-recovery-takes-no-revocation-from-a-gateway.md)
- [A recreated parent gave its child a scope of a kept write](bug-recreated-parent-gains-a-kept-scope.md)
- [The cost of a refill grew with the square of the epochs](bug-refill-cost-grew-with-the-square-of-the-epochs.md)
- [The refill of one shard delayed the others](bug-refill-of-one-shard-delayed-the-others.md)
- [A refill skipped a run of entries inside an epoch boundary](bug-refill-skipped-a-run-inside-a-boundary.md)
- [An empty copy never refilled a history larger than its data directory](bug-refill-staged-the-whole-history.md)
- [An empty copy archived no new write until it had every epoch](bug-refill-took-the-newest-epoch-last.md)
- [A refilled copy expires late](bug-refilled-copy-expires-late.md)
- [A refilled or divided copy forgot holds and extended retention](bug-refilled-copy-lost-its-policy.md)
- [Reflection without a credential stopped the cluster](bug-reflection-without-a-credential.md)
- [A refused import bound its secret for good](bug-refused-import-binds-its-secret.md)
- [The refused repeat of a write to an imported token exited as denied](bug-refused-lookup-hides-unknown-outcome.md)
- [The refused repeat of a committed write was reported as rejected](bug-refused-repeat-reported-as-rejected.md)
- [A repeated reissue counted replacements that a restore had removed](bug-reissue-counted-removed-replacements.md)
- [A repeated reissue ignored a corrected `--max-ttl`](bug-reissue-ignores-a-corrected-max-ttl.md)
- [A reissue undid other later writes, and missed a restored account](bug-reissue-missed-other-later-writes.md)
- [A reissue restored the thief's changes](bug-reissue-restores-the-suspects-changes.md)
- [After a recovery, a thief's revocations were listed as `revoked_by_others`](bug-reissue-skipped-reapplied-revocations.md)
- [After a recovery, a reissue restored the thief's scope and document](bug-reissue-trusted-an-image-after-a-recovery.md)
- [A reissue undid later disables and deletes](bug-reissue-undoes-later-writes.md)
- [A rejected certificate was verified again for every check](bug-rejected-certificate-was-verified-for-every-check.md)
- [An import that was reported as rejected committed later](bug-rejected-import-commits-later.md)
- [A rejected request revoked a secret](bug-rejected-request-writes-tombstone.md)
- [A rejected rotation revoked its token](bug-rejected-rotation-revoked-its-token.md)
- [A probe could report a release before its floor](bug-release-preceded-its-floor.md)
- [Removing a store left a permanent gap in the vault](bug-removal-discards-unarchived-log.md)
- [A replica that was removed with a higher term never rejoined](bug-removed-replica-term.md)
- [The documented renewal dropped the load balancer's name](bug-renewal-dropped-a-host.md)
- [The repeat of a partly refused batch changed its order, or replayed the refusal](bug-repeat-of-a-partly-refused-batch.md)
- [A repeat applied twice after the admin token was renewed](bug-repeat-with-a-renewed-admin-token.md)
- [A repeated image lost its rows during a verification](bug-repeated-image-hid-its-rows.md)
- [A repeated issuance escaped the revocation of its account's tokens](bug-repeated-issuance-escaped-revocation.md)
- [A repeated recovery call took a re-forming shard for a lost one](bug-repeated-recovery-call-saw-no-state.md)
- [The repeat of a revocation stayed unknown after it had revoked the token](bug-repeated-revocation-stayed-unknown.md)
- [The repeat of an interrupted rule revocation revoked the successor](bug-repeated-rule-revocation-took-the-successor.md)
- [Repeats of a withdrawal starved an admin token that was valid again](bug-repeated-withdrawal-starves-admin-token.md)
- [A replaced machine sent nothing to its replacement](bug-replaced-machine-missed-its-replacement.md)
- [A replaced machine evicted its replacement](bug-replaced-machine-returns.md)
- [An object that was put back from a backup lacked its legal hold](bug-replaced-object-lacked-its-legal-hold.md)
- [An abandoned replica revoked a restored token](bug-replica-revoked-a-restored-token.md)
- [Replicas never returned to a fourth zone](bug-replicas-stayed-out-of-a-zone.md)
- [Opening an epoch stopped the checks of a recovered shard](bug-report-used-the-abandoned-watermark.md)
- [A reused request ID was executed after a pause of one gateway](bug-request-id-lookup-asked-no-store.md)
- [A reused request ID was executed after a pause of a node that is gateway and store](bug-request-id-lookup-trusted-the-local-store.md)
- [A reused request ID was executed on other shards](bug-request-id-reused-across-shards.md)
- [A gateway that had never been ready kept its connections](bug-restarted-gateway-keeps-connections.md)
- [A restarted store reported its full disk as free](bug-restarted-store-reported-free-space.md)
- [A reboot left no seal after a voter's restart](bug-restarted-voter-counted-as-stopping.md)
- [Restarts could move the vault's clock ahead unnoticed](bug-restarts-advanced-the-vault-clock.md)
- [Restore calls skipped the cold-start wait](bug-restore-calls-skipped-the-wait.md)
- [A restore silently dropped federation rules](bug-restore-dropped-federation-rules.md)
- [One restore did not recreate a revoked token's record](bug-restore-lacked-a-revoked-token.md)
- [A restore was quadratic in an account's principals](bug-restore-quadratic-in-principals.md)
- [A refused restore blamed the vault's copies for the stores' release](bug-restore-refusal-blamed-the-copies.md)
- [A restore removed the replacement of a token of the target time](bug-restore-removed-a-legitimate-replacement.md)
- [A restore removed the replacement of a token that was imported after its fence](bug-restore-removed-an-imports-replacement.md)
- [A restore removed a token that was imported after its fence](bug-restore-removed-later-import.md)
- [A restore rewrote its whole report in every entry](bug-restore-rewrote-its-report.md)
- [On a low disk, a restore waited for space that only its own end freed](bug-restore-waited-for-its-own-space.md)
- [Two fixes failed beside stores of release 31139cc](bug-restored-fixes-failed-beside-the-earlier-release.md)
- [The gateway of a machine that is restored with an earlier executable still serves](bug-restored-gateway-runs-an-earlier-release.md)
- [After a read error, a resumed import skipped a CSV row](bug-resume-line-skipped-a-truncated-row.md)
- [A client's repeats used up its revocation limit](bug-retries-used-up-the-revocation-limit.md)
- [A machine that returned after a recovery kept its revocations to itself](bug-returned-machine-kept-its-revocations.md)
- [No alert could fire for a stolen admin token's revocations](bug-revocation-alert-missed-a-stolen-token.md)
- [A revocation by SHA-256 bypassed rules of a revocation by ID](bug-revocation-by-digest-bypasses-rules.md)
- [`vault revocations` accepted a name that no principal can have](bug-revocation-list-accepted-any-principal.md)
- [`vault revocations` loaded every version of a row](bug-revocation-list-loaded-every-version.md)
- [A list of revocations came from a lagging copy](bug-revocations-from-a-lagging-copy.md)
- [`vault revocations` read a copy that was being refilled](bug-revocations-from-a-refilling-copy.md)
- [A revoked admin token's write committed 25 seconds later](bug-revoked-admin-token-commits-later.md)
- [A rolled-back shard took writes, served stale reads and won a recovery](bug-rolled-back-shard-took-writes.md)
- [A rolled-back source passed for the newer history](bug-rolled-back-source-passed-for-newer.md)
- [A token that was rotated during a restore regained a withdrawn scope](bug-rotation-during-restore-regains-scope.md)
- [A rotation replaced a 30-day token with one of a minute](bug-rotation-guessed-a-lifetime.md)
- [A batch of rotations ran at a revocation's priority before it was charged](bug-rotations-read-before-their-charge.md)
- [A valid JWT got 400 while the rule that allows it had no keys](bug-rule-without-keys-gave-a-refusal.md)
- [A change of its account's scopes gave an admin token a new history quota](bug-scope-change-resets-history-quota.md)
- [A seal resumed the history that a recovery had abandoned](bug-seal-outlived-a-recovery.md)
- [A second acceptance skipped the revocations that the first recovery lost](bug-second-acceptance-skipped-revocations.md)
- [The tokens of a restored and deleted account were swept early](bug-second-deletion-swept-early.md)
- [A secret's second import escaped its lost revocation](bug-second-import-escaped-a-lost-revocation.md)
- [A repeated revocation of a secret returned another commit time](bug-secret-revocation-had-two-commit-times.md)
- [A trusted seed gave up on absent voters after 3 s](bug-seed-gave-up-on-absent-voters.md)
- [The edge gateways' seed resolved to admin and agent pods](bug-seed-resolved-to-admin-and-agent-pods.md)
- [A series of principals could fill the vault](bug-series-of-principals-filled-the-vault.md)
- [A shard without a survivor blocked the recovery of the others](bug-shard-without-survivor-blocked-others.md)
- [A recovered shard lacked a revocation that the other shards had](bug-shared-revocation-lost-on-one-shard.md)
- [SIGTERM cut the requests in progress](bug-sigterm-cuts-requests.md)
- [A silent nameserver failed a process's first check](bug-silent-nameserver-fails-a-first-check.md)
- [The simulation failed at random](bug-simulation-false-alarms.md)
- [A single check waited for a turn of every busy stream](bug-single-check-waited-for-every-stream.md)
- [A forced recovery copied too much, from too few stores](bug-slow-forced-recovery.md)
- [A store with slow links blocked every move](bug-slow-learner-blocked-moves.md)
- [Listings that did not follow their results](bug-slow-listings.md)
- [One slow store makes a returning vault lose later writes](bug-slow-store-delays-a-returning-vault.md)
- [An orderly reboot beside a voter with slow links stopped the cluster](bug-slow-voter-prevented-a-seal.md)
- [A saved cursor was refused, and the support bundle hid dead vault copies](bug-small-faults-of-the-tools.md)
- [A small gateway's index could exhaust the memory of its store](bug-small-gateway-exhausted-its-memory.md)
- [A slow snapshot was obsolete when it ended](bug-snapshot-loop.md)
- [A snapshot replaced the only intact replica](bug-snapshot-replaced-the-intact-replica.md)
- [A returning store's snapshots filled its disk](bug-snapshots-took-the-disk-reserve.md)
- [A space inside quotes left an imported secret valid](bug-space-inside-quotes-ends-unwrapping.md)
- [A plan without the cluster hid a gap](bug-stale-plan-hid-a-gap.md)
- [A stale read had no bound after the clocks were corrected](bug-stale-read-after-clock-correction.md)
- [A delayed stop announcement could leave a running peer marked as stopped](bug-stale-stop-announcement-raced-a-health-report.md)
- [Stalled check streams held their results outside the budget](bug-stalled-check-streams-held-their-results.md)
- [One copy's stalled bucket blocked every restore](bug-stalled-copy-blocked-restores.md)
- [A node whose log was not read stopped working](bug-stalled-log-blocks-node.md)
- [A stalled refill delayed lost revocations](bug-stalled-refill-delayed-revocations.md)
- [Writes to a stalled shard blocked those to the others](bug-stalled-shard-keeps-cpu-shares.md)
- [A leader with a stalled snapshot read tried one handover](bug-stalled-snapshot-handover.md)
- [A snapshot with a stalled disk never ended](bug-stalled-snapshots.md)
- [One stalled upload stopped a shard's archiving](bug-stalled-upload-stopped-archiving.md)
- [A voter without progress never counted as failed](bug-stalled-voter.md)
- [The client probed its standby once](bug-standby-probed-once.md)
- [A starting vault node planned only some shards](bug-starting-vault-node-listed-some-shards.md)
- [The status showed a drain that had been cancelled](bug-status-showed-an-earlier-drain.md)
- [A learner on a full store kept every other learner from voting](bug-stuck-learner-blocked-promotion.md)
- [A superseded process reported a revoked token as valid](bug-superseded-process-answers.md)
- [The `survives` line promised a failure that stopped the cluster](bug-survives-line.md)
- [A restore's target time could expire while the job ran](bug-target-expired-during-a-restore.md)
- [A blocked principal's own token counted as another remover](bug-thiefs-token-counted-as-another-remover.md)
- [The token endpoint answered from an outdated index](bug-token-endpoint-stale-index.md)
- [`/v1/auth` accepted a token followed by U+00A0](bug-token-followed-by-unicode-space.md)
- [`token import` misread some files](bug-token-import-misreads-files.md)
- [kube-apiserver altered a required scope](bug-tokenreview-scope-is-altered.md)
- [A tombstone revoked a native token](bug-tombstone-revokes-native-token.md)
- [A move handed the leadership to a lagging follower again and again](bug-transfer-to-lagging-follower.md)
- [Trusting a disk missed the evidence of a copy with a gap](bug-trust-missed-vault-evidence.md)
- [Trusting disks needed the report of only one copy](bug-trust-needed-only-one-copy.md)
- [Trusting too few disks reported success](bug-trust-reported-false-success.md)
- [A trusted older disk served revoked tokens](bug-trusted-disk-without-quarantine.md)
- [The command line accepted a lifetime below the minimum](bug-ttl-below-the-minimum.md)
- [Manifests of two chains in one directory passed for one chain](bug-two-chains-in-one-directory.md)
- [Two epochs of a vault outage stayed unrestorable](bug-two-epochs-stayed-unrestorable.md)
- [Two wrong clocks outvoted a correct one](bug-two-wrong-clocks.md)
- [A shard stops although two zones run](bug-two-zones-do-not-serve.md)
- [One unavailable shard keeps a batch from revoking tokens on the others](bug-unavailable-shard-blocked-a-batchs-revocations.md)
- [The uncommitted tail of a log escaped a lost revocation](bug-uncommitted-tail-escaped-revocation.md)
- [An undecoded batch took the wrong turn](bug-undecoded-batch-took-the-wrong-turn.md)
- [Unicode letter case bypassed the admin scope](bug-unicode-case-bypassed-the-admin-scope.md)
- [`tessaly verify` timed out on a correct history](bug-unknown-issues-exhausted-the-search.md)
- [A rotation's unknown outcome had no request ID](bug-unknown-rotation-without-request-id.md)
- [An unreadable approval stopped a vault node's start](bug-unreadable-approval-stopped-the-vault.md)
- [An unreadable sector blocked a revocation](bug-unreadable-sector-blocks-revocation.md)
- [An unreadable segment ended every verification](bug-unreadable-segment-stopped-verification.md)
- [A request ID that was never used was refused as reused](bug-unused-request-id-is-refused-as-reused.md)
- [A replica that could not be verified blocked its store's drain](bug-unverified-replica-blocked-a-drain.md)
- [An update after a gap counted as a creation](bug-update-after-a-gap-was-a-creation.md)
- [A used token was listed as unused](bug-used-token-was-listed-as-unused.md)
- [The vault's index ignored the minimum free space](bug-vault-index-ignored-the-minimum-space.md)
- [`vault init` replaced the CA certificate](bug-vault-init-replaced-the-ca.md)
- [A vault copy kept a source that was current but slow](bug-vault-kept-a-slow-source.md)
- [A vault node's key could revoke anything during any restore](bug-vault-key-revoked-outside-job.md)
- [A vault node did not start on a full disk](bug-vault-node-did-not-start-on-a-full-disk.md)
- [A vault outage stopped writes on small disks](bug-vault-outage-stops-writes.md)
- [A pause of the vault looked like a stopped cluster clock](bug-vault-pause-looked-like-a-stopped-clock.md)
- [The vault counted neither inodes nor the objects' own volume](bug-vault-volumes-had-no-reserve.md)
- [A manual verification blocked backfills, images and expiry](bug-verification-blocked-maintenance.md)
- [A verification hung on a stalled copy](bug-verification-hung-on-a-stalled-copy.md)
- [A verification passed with a lost segment](bug-verification-passed-with-a-lost-segment.md)
- [`verify` misjudged expiry after a step of the machine's clock](bug-verify-misjudged-expiry-after-a-clock-step.md)
- [A waiting shard fed a lagging vault copy, and the recovery lost archived writes](bug-waiting-shard-fed-a-lagging-copy.md)
- [An expiry watermark that is ahead of the clocks stays there](bug-watermark-is-ahead-of-the-clocks.md)
- [A full batch of revocations by SHA-256 never completed](bug-wildcards-overload-every-shard.md)
- [A withdrawn signing key obtained tokens](bug-withdrawn-signing-key.md)
- [A flood of single writes caused elections](bug-write-flood-causes-elections.md)
- [Each default rotation lost the previous write's latency](bug-write-latency-shortens-rotated-lifetime.md)
- [The comparison across a gap misjudged images](bug-wrong-image-before-a-recovery.md)
- [A wrong image was confirmed by a copy of itself](bug-wrong-image-confirmed-itself.md)
- [A wrong image without earlier history was never detected](bug-wrong-image-without-earlier-history.md)
