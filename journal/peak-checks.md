# The peak rate of checks

## Problem

Six gateway cores answered 2.5 million batched checks per second. The target is 5 million, or 1.2 µs per check.

## Roofline

A check needs a SHA-256 of two blocks (about 0.13 µs), the decoding and checksum of its token, about 170 bytes through AES-GCM and the kernel, and three cache misses
that depend on each other: the token's entry, its account's, and the lists. A miss costs 0.1 to 0.35 µs on these virtual machines, and nearly nothing if it overlaps others. So about
0.8 µs is the limit without a change of the protocol.

In a profile with 1 million tokens, the look-up had 39% of the gateway's samples, the token's parsing 15% and the kernel 18%.

## Steps

One gateway on two cores of an 8-vCPU machine, in a closed loop. The prefetch was switched on and off every second, and each figure is the median of the gateway's CPU per check.

| Index | Without the prefetch, µs | With it, µs |
|---|---|---|
| As it was | 2.38 | 2.24 |
| Without nil checks, in a later run | 1.69 | 1.43 |

**Prefetching.** A batch is parsed first and grouped by shard. Under one hold of a shard's lock, each step of the look-ups is made for up to 64 tokens before the next, so
the misses overlap. The checks then run as before, so no rule is written twice. It uses ordinary loads. A prefetch instruction would need assembly for each architecture, and the addresses
are valid only under the lock.

**The nil check.** The prefetch first gained almost nothing, and still had 27% of the samples. The guess was that the processor cannot overlap nested page walks. A profile by
instruction showed otherwise: the loads of the entries had 3% of those samples, and half lay on the expression `&blocks[i][j]`. Go tests the array pointer for nil by loading its first byte.
That was a second miss for each entry, in a loop too long to overlap it. Every look-up had paid it, on every protocol. The blocks are now indexed with `unsafe.Add`.

The two rows are separate runs, so only the differences within a row are established.

## Result

The target is missed. On six cores of a 32-vCPU machine, with 1 million tokens, three alternating runs of 3 s:

```sh
tessaly bench check --tokens 1000000 --write-rate 0 --no-vault --gateway-cores 2 --rate 0 --concurrency 24576
tools/peers/compare.sh valkey
```

| | Million checks/s | Cores used | µs per check |
|---|---|---|---|
| Tessaly | 2.39; 2.44; 2.43 | 4.1; 4.1; 4.0 | 1.71; 1.69; 1.63 |
| Pipelined Valkey | 1.74; 1.82; 1.82 | 4.3 | 2.4 |

The generator limited both. Twice as many senders changed nothing (2.25 to 2.36 million on another machine). The limit was the one Go client per gateway: with four, a gateway of two cores answered 1.18 instead of
0.71 million per second (one pair, on a busy machine). The benchmark now uses four, but the six cores were not measured again.

One saturated core of an 8-vCPU machine, with four clients, in alternating runs:

| Servers | Thousand checks/s |
|---|---|
| `67ce6ce` | 672; 685; 580 |
| Now | 792; 639; 666 |

The ranges overlap, so no gain over the first release is established. That release did not decode its lists from a [compact index](compact-index.md). Six such cores would answer about 4 million.

After the prefetch no function dominates: the index has 27% of the samples, the kernel 19%, and the token's parsing and hashing 18%. Not tried: a hardware checksum, which needs the token's payload on the heap,
and reusing the prefetch's result, which needs the shard's lock for a whole batch.
