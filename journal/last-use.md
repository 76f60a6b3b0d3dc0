# Tracking each token's last use

**Problem.** Nobody could ask which tokens are unused, or have a scope. In an earlier model-run review, a search by scope took 20,006 calls, and the obvious filter found
2,002 of 4,022 tokens, because an empty list inherits the account's scopes. A use must cost a check under 3%, and stay out of the log, which 180,000 checks a second would swamp.

| Where the time lives | Verdict |
|---|---|
| Spare bits of the gateway's index entry | Not built. It is free, but every restart of a gateway would make "unused for 90 days" unknown for 90 days. An entry's key also omits the expiry, so a scan cannot report IDs. |
| Rows in the shard's log | Not built. It would enter the hash chain, the vault and restores. |
| A Pebble database beside each replica | Not built. An estimated 5 µs per first use and replica exceeds the budget whenever many tokens are used once. |
| **A map in memory on each replica's store, with an append-only file** | Chosen. The map now [spills to sorted files](bug-last-uses-had-no-memory-limit.md). |

A check only appends the ID to one of 64 buffers, [whatever its token](bug-busy-token-filled-its-use-buffer.md). Every 2 s the gateway passes those through a direct-mapped filter, so that each token is reported once in 3 minutes, and
sends 16 bytes per token to every replica. Looking into the filter during the check was the first plan. It would add a cache miss to each check, whereas a batch overlaps them.

`BenchmarkUse` takes 200 ns per use on a busy machine, with a fifth of them first uses that three tables insert.

**Unknown or unused.** A gateway repeats a report until a majority has taken it. A reader takes the latest time of all answers, and counts the tracking from the time at which a
majority had started. Any two majorities share a store, so a store's downtime needs no bookkeeping. The oldest table's start would have been wrong once the two others were replaced.

**Costs.** A store keeps 16 to 32 bytes on its disk for each unexpired token that was used. A moved replica starts with no table; copying it from a peer is not built.

**The search** reads token rows in chunks and looks up each account once. It goes through one shard after another: a merge by name would reread the other shards for every page of one large account.
