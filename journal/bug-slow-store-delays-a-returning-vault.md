# One slow store makes a returning vault lose later writes

This bug is open. No fix has been tried, and it has no test.

**Found by** a model-run test on real processes, with a backlog of 8 MiB, a retained log of 1 MiB, 1 MB/s of writes and a vault outage of 30 s. One store then sent 400 KB/s.
In each of three runs, 11 to 37 writes from after the vault's return were in no copy. The gaps were reported. Without the throttle none was missing. It still shows at 04c0635f.

**Cause,** from the code and the logs. `collectOffers` waits for every store's first batch, and `followAfterGap` follows the oldest offer at any rate. The other stores discard entries meanwhile.
