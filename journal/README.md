# Journal

Each entry records one design decision or investigation: the problem, the options, the measurements and the wrong guesses.
Its figures describe the code at that time. [docs/](../docs/) describes the present.

| Area | Entries |
|---|---|
| Checks | [Freshness](freshness.md), [the gateway's index](validity-index.md), [the client's check path](client-check-path.md), [protocol adapters](protocol-adapters.md), [10,000 connections](many-connections.md), [latency at the standard load](check-latency.md), [garbage collection](garbage-collection.md), [the quorum barrier](quorum-barrier.md), [failover](failover.md), [send times](send-time.md), [the time for expiry](majority-time.md), [required scopes](required-scopes.md), [the index on varied data](compact-index.md), [serving the fleet load](fleet-serving.md), [the agent](agent.md), [the probe stream](probe-stream.md), [a floor without a quorum round](released-floor.md), [the peak rate](peak-checks.md) |
| Writes | [Request evaluation](request-evaluation.md), [the store's write path](store-write-path.md), [the cost of a write](write-path-cost.md), [the state database](state-database.md), [overload](overload.md), [delayed writes](delayed-writes.md), [quotas](quotas.md), [input that was ignored](ignored-input.md), [importing tokens](token-import.md), [a write's wake-ups](write-wake-ups.md) |
| Replication | [The Raft log](raft-log.md), [the Raft host](raft-host.md), [the cost of replication](replication-cost.md), [confirming leadership for a barrier](barrier-confirmation.md), [restarting from an older disk](disk-verification.md), [membership and placement](placement.md), [connections and certificates](node-transport.md), [shared links](shared-links.md), [leaders that cannot serve](blocked-leaders.md), [trusting a disk](trusting-disks.md), [the spare follower](spare-follower.md), [packet loss](packet-loss.md), [fan-out](fan-out.md) |
| Vault | [Storage layout](vault-layout.md), [the cost of ingest](vault-ingest.md), [retention and gaps](vault-retention.md), [unarchived entries and exact gaps](vault-backlog.md), [forks and wrong commit times](vault-divergence.md) |
| Restores | [The live side](restore-fence.md), [the vault's side](restore.md), [throughput](restore-throughput.md), [pacing](background-pacing.md), [rebuild and forced recovery](disaster-recovery.md), [wrong restores in the first release](restore-correctness.md) |
| Operations | [Operator procedures](operator-procedures.md), [how the other operations scale](operation-scaling.md), [limits of the public listeners](listener-limits.md), [memory of calls](memory-budgets.md), [proxies during a fault](connection-draining.md), [the layout of the code](code-layout.md) |
| Measurement | [Baselines](baseline.md), [The load generator](load-generator.md), [PostgreSQL and Valkey](peer-comparison.md), [the link proxy](link-proxy.md), [separate machines](separate-machines.md), [the first release](performance-first-release.md), [varied data](varied-data.md), [the fleet load](fleet-load.md), [nine machines](nine-machines.md), [library replacements](library-replacements.md) |
| Testing | [Tests on real processes](real-process-tests.md), [bugs found by fault tests](fault-findings.md), [verification](verification.md), [verifying operator commands and upgrades](verification-of-lossy-commands.md), [simulating whole nodes](simulation.md), [the cost of the suite](test-suite-cost.md), [flaky tests](flaky-tests.md), [regression tests on the release](regression-tests-on-the-release.md), [verifying imports](verification-of-imports.md), [verifying failover](verification-of-failover.md), [the check of the second release](verification-of-the-second-release.md) |
| Reviews by a language model | [The live path](review-live.md), [the vault and restores](review-vault.md), [the speed work](review-speed-work.md), [the network path](review-transport.md), [probes, callbacks and fan-out](review-fleet-work.md) |
| Reviews against the libraries' sources, by a language model | [Gateway and network](review-final-edge.md), [Raft](review-final-core.md), [store](review-final-store.md), [vault](review-final-vault.md), [commands and tools](review-final-tools.md) |
