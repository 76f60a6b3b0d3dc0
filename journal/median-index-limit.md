# Which gateway's memory limits the registry

## Problem

Leaders refused new records by the lowest `gateway.index_memory_limit` in the topology ([quotas](quotas.md)). In an earlier model-run review, one of six
gateways restarted with 64 MiB beside 2 million tokens. Every issuance then failed, the status was healthy, and killing the gateway did not help. By
default the limit follows the container's memory, so one mistyped resource limit did that.

## Options

They were compared by their cases, and only the last was built.

| Limit | One small gateway runs | It is dead | One large gateway |
|---|---|---|---|
| Lowest | Stops all issuance | Stops all issuance | No effect |
| Lowest among the live gateways | Stops all issuance | No effect | No effect |
| Lowest, and a gateway that is too small is refused when it joins | Stops all issuance later, if it joined a small registry | The same | No effect |
| Highest | No effect | No effect | A writer can exhaust all the others |
| Median; the higher of two | No effect | No effect | No effect |

The median needs no liveness information, so every leader computes the same limit from the topology.

## Cost

A gateway below the median is no longer protected from a writer by the quota. It reports a problem in
`cluster status` from three quarters of its own limit, and `tessaly_gateway_index_limit_ratio` follows its own limit, so the existing alert names it.
The default limit is half of the memory, which leaves time to act. Making it drop its index was rejected at first, because it can learn that the index fits again
only by loading it. It [now does so](bug-small-gateway-exhausted-its-memory.md). In a cluster of equal gateways nothing changes.
