# A gateway kept loading from a store with a stalled disk

**Found by** an independent model-run test of the core, with a disk that hangs.

**Symptom.** A gateway that restarted in that store's zone was not ready for 361 s. With the store killed instead, it took 3 s.

**Cause.** The first 20 attempts of each shard go to the gateway's own zone. That was meant as 2 s, but such a store answers pings, and each attempt took the timeout of 10 s.

**Fix.** After a timeout, all shards prefer the other replicas for a minute. A load selects its source only once it has a slot.

**Test.** `TestSnapshotLoadAvoidsAStalledStore`.

**Cost.** The first timeout remains. Snapshots may cross zones for a minute after one.
