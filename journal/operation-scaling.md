# How the other operations scale

The load generator covers checks, writes and restores. Does any other operation cost more than its work? `BenchmarkScale`
times each through the Go client or the command line, at one size and at ten times it:

```sh
go test ./tests -run '^$' -bench Scale -benchtime 1x -timeout 2h
```

Three nodes, 12 shards, 2 ms between zones, and a vault only for `account_tokens`. Everything ran on 8 cores of a 32-core
AMD EPYC VM in the idle scheduling class, beside other work with a load average of 10 to 70. So a factor of two or three
between two times is noise. The last column, the servers' CPU time at the large size over that at the small one, is
steadier: 10 is linear, and 1 constant. It is omitted below 200 ms.

Each cell has two runs, the first before the change below and the second at e48c3e0. The steps `get*`, `list_first_page*`
and `revoke_one` show the median of 100 calls.

| Scenario | Step | Small, ms | Ten times, ms | CPU ratio |
|---|---|---|---|---|
| `accounts`, 20,000 | `import` | 2,267, 734 | 7,301, 16,195 | 5.7, 13.7 |
|  | `get` | 10.5, 3.9 | 4.6, 6.1 | 0.6, 1.6 |
|  | `list_first_page` | 24, 6.0 | 8.0, 12.1 | 0.6, 2.0 |
|  | `list_all` | 481, 211 | 2,752, 3,649 | 6.2, 13.9 |
|  | `export` | 5,105, 3,334 | 35,002, 92,653 | 7.8, 17.0 |
|  | `delete_90_percent` | 173, 179 | 1,612, 2,418 | 7.7, 14.4 |
|  | `list_first_page_behind_deleted` | 10.3, 9.5 | 47, 18.2 | 4.8, 5.3 |
|  | `list_all_behind_deleted` | 21, 19.7 | 326, 442 | -, - |
|  | `list_first_page_after_flush` | -, 6.8 | -, 10.5 | -, 1.4 |
|  | `list_all_after_flush` | -, 25 | -, 464 | -, - |
| `account_tokens`, 10,000 | `issue` | 285, 463 | 1,770, 2,560 | 9.7, 7.6 |
|  | `get` | 4.3, 6.1 | 4.4, 7.1 | 1.1, 0.9 |
|  | `list_first_page` | 5.1, 5.8 | 5.0, 17.9 | 1.2, 1.8 |
|  | `list_all` | 143, 165 | 1,144, 6,704 | 6.4, 15.0 |
|  | `delete_account` | 14.9, 10.5 | 9.8, 50 | -, - |
|  | `plan_restore_of_account` | 67, 70 | 156, 328 | -, - |
|  | `restore_of_account` | 707, 711 | 778, 1,497 | 1.0, 1.0 |
|  | `delete_90_percent` | 173, 266 | 2,060, 2,273 | 16.6, 12.2 |
|  | `list_first_page_behind_deleted` | 7.8, 13.9 | 29, 93 | 3.8, 6.0 |
|  | `list_all_behind_deleted` | 25, 38 | 140, 1,006 | -, - |
|  | `plan_restore_of_tokens` | 236, 552 | 2,370, 4,978 | 11.5, 10.2 |
|  | `restore_of_tokens` | 1,703, 3,102 | 12,842, 22,523 | 7.7, 6.6 |
|  | `revoke_tokens` | 15.2, 25 | 17.3, 13.5 | -, - |
|  | `revoke_account` | 10.1, 18.3 | 18.4, 9.9 | -, - |
| `recreations`, 10,000 | `recreate` | 2,664, 1,612 | 130,665, 8,032 | 85.4, 8.4 |
|  | `restart` | 1,051, 1,013 | 76,425, 1,009 | 103.3, 2.1 |
| `prefix_revocations`, 2,000 | `check_million_before` | 3,887, 2,969 | 2,824, 4,192 | 0.8, 1.2 |
|  | `get_token_before` | 4.8, 5.6 | 5.0, 5.0 | 1.1, 1.2 |
|  | `revoke_all` | 1,354, 1,705 | 11,362, 17,821 | 12.3, 12.4 |
|  | `check_million_after` | 4,103, 4,353 | 4,210, 6,345 | 1.2, 1.6 |
|  | `get_token_after` | 5.1, 5.0 | 4.4, 6.3 | 0.8, 1.4 |
|  | `revoke_one` | 12.1, 19.6 | 11.0, 12.8 | 0.9, 0.9 |
|  | `revoke_every_token` | 12.8, 20 | 10.7, 12.4 | -, - |
| `expiring_tokens`, 100,000 | `sweep` | 3,744, 3,828 | 22,649, 19,414 | 12.6, 10.7 |
| `stored_tokens`, 200,000 | `load` | 5,738, 13,575 | 51,129, 57,242 | 9.9, 11.0 |
|  | `restart_after_crash` | 1,893, 1,245 | 4,123, 4,050 | 2.2, 2.9 |
|  | `restart` | 600, 1,179 | 8,795, 3,508 | 7.6, 6.0 |
|  | `rebuild_from_empty_disk` | 5,346, 6,135 | 12,028, 8,389 | 3.0, 3.8 |

## Quadratic: a name that is created again and again

A gateway keeps an entry for every UID that still has a token, and all entries of a name were in one hash bucket. Each
issuance walked that chain, and so did each row of a snapshot. With 100,000 cycles of create, issue and delete on one name,
a node took 76 s to restart. A job that recreates its account every second comes close to that within the 24 hours for
which the tokens of a deleted account stay.

Hashing by name and UID would have needed a second table for the look-ups by name, at a cost to every account. Instead a
bucket keeps at most four entries of a name, and deleted UIDs beyond those move to a Go map. A check reaches its entry by
reference, so it is unchanged. The restart takes 0.6 and 1.0 s in two runs. A revocation of such a name still visits each of
its UIDs once.

## Not constant: the first page behind deleted rows

A listing steps over Pebble's tombstones, so its first page costs 18 to 47 ms behind 180,000 freshly deleted accounts and
29 to 93 ms behind 90,000 tokens of one account, instead of 5 to 18 ms. The cost is linear in the deleted rows, and it
passes: 35 s later, after a flush, the accounts' first page took 10.5 ms. That was measured once and only for accounts.
Nothing was changed. A bound on the skipped keys would need a resume position in the read protocol.

## Prefix revocations

The number of revocations does not matter, but the number of their distinct lengths does: a check probes one map for each
length up to that of the account's name. The scenario is the worst case for its names of 31 bytes, and raised the servers'
CPU time per check by 15% to 97% in four runs. Revoking a prefix takes the same time whatever it covers.

## A million tokens expire in one second

Expiry itself costs nothing, because a check compares the time. The sweep follows an hour later; the benchmark shortens that
with `testing.watermark_lag`. It removes 256 tokens per shard every 50 ms, so it took 19 to 23 s, and about three cores over the
three nodes. At that rate a million tokens of one account, which are in one shard, would take about 200 s.

| One check at a time, in ms | p50 | p99 | Maximum |
|---|---|---|---|
| Before the sweep; on 32 cores at high priority | 0.41 | 0.79 | 4.0 |
| During it | 0.43 | 2.0 | 42 |
| Before the sweep; the two runs above | 0.66, 0.39 | 4.4, 0.76 | 14, 4.1 |
| During it | 0.70, 0.48 | 20, 11 | 738, 36 |

## Linear but slow

The second run's listings and export seemed to grow faster than their work, with CPU ratios of 14 to 17. That was the idle scheduling class on a busy
machine: each page resumes with one seek, and no step reads earlier pages again. One further run of `Scale/^accounts=` and `Scale/^account_tokens=`,
on 32 cores at normal priority and with that code unchanged, was linear:

| Step | Small, ms | Ten times, ms | CPU ratio |
|---|---|---|---|
| `accounts`, `list_all` | 175 | 1,574 | 8.7 |
| `accounts`, `export` | 1,345 | 14,852 | 11.0 |
| `account_tokens`, `list_all` | 96 | 946 | 10.5 |
| `account_tokens`, `plan_restore_of_tokens` | 203 | 1,707 | 8.6 |
| `account_tokens`, `restore_of_tokens` | 1,507 | 8,097 | 6.4 |

An export reads each account again for its document, with one linearizable call each. That costs the servers 0.5 ms of CPU per account, 25 times what
the listing does; documents in the listing's pages would avoid it. A restore of one account's tokens runs on one shard, at about 11,000 tokens per second with its plan.
