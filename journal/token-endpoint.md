# The token endpoint refuses from the index, and the leader decides

The endpoint needs no other credential, so anyone can load it. These choices were made by reasoning: neither its throughput nor a flood has been measured.

- **No proof of freshness precedes the write.** The leader checks the parent in the issuing entry, so a barrier would only add a round trip.
- **A refusal needs one**, because the credential may be new. The refusals of 100 ms share a barrier, which also slows a caller in a loop.
- **The rate limit is per root credential.** A limit per token would multiply with each exchange, and one per account would let a leaked token starve its workload.
- **Connections stay anonymous.** Recognized ones are never shed, so idle workloads could take those that checks need.
- **Rules are found in every shard's index**, by a hash of issuer and subject, because a JWT names no account. Names therefore cannot be
  atomically unique, and a revocation takes every rule with the name.
- **A signature is verified only for a matching rule**, on at most a quarter of the CPUs, and one at a time per subject.
- **Keys stay in memory**, and are fetched in advance. A gateway that restarts during an issuer's outage has none.

Letting any token revoke itself failed an existing test of the released behavior. Only a token with a parent can be revoked by its holder.
