# A vault copy backfilled 64 KiB per round trip

**Found by** a model-run test of a vault outage, after which the vault's links had a delay of 150 ms.

**How it showed.** In two of two runs, one copy still had an open gap two minutes after the others had finished. In the second, its backfill of about 16 MiB from another copy took 94 s, which is one window of 64 KiB per round trip.

**Cause.** Connections between vault nodes used gRPC's estimator for their receive window, unlike those to the stores. It widens the window only when a sample has the highest rate that the connection has ever had. After a
period of low latency, no later sample can. That was inferred from the rate and from gRPC's source; the window itself was not observed.

**Fix.** These connections have the same static windows as the others: 4 MiB for a stream, and 16 MiB for a connection.

**Test.** `TestConnectionToACopyStartsWithALargeReceiveWindow`. In two further runs of the scenario, every gap was final 20 and 27 s after the vault's return.

**Cost.** A stream is limited to 4 MiB per round trip, where the estimator could reach 16 MiB.
