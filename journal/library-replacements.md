# What each replacement of a library gains

## Problem

The check path replaces six parts of libraries with its own code. Most had been measured only together, or on the standard load. Each had
to show a gain of its own for callers with one check at a time, or be deleted.

## Method

The commit "Add switches for the experiments on the check path" turns each off; the next commit reverts it. All figures are from virtual machines with 8 vCPUs whose hosts had
other tenants. There one binary's CPU per check varied from 48 to 62 µs between runs, which hides any smaller gain. So where a switch can change at run time, it
changed every second within one run, and the figure is the median of those seconds.

```sh
tessaly bench check --protocol fleet --dataset varied --tokens 300000 --write-rate 0 --no-vault \
    --zone zone-a --gateway-cores 4 --connections 3333 --rate 30000
```

## Results

| Own code | Library | With the own code | With the library | Verdict |
|---|---|---|---|---|
| `grpcserver`, with the poller | grpc-go's server, tuned | 59, 62, 48 µs; p99 2.3, 3.3, 0.8 ms | 100, 128, 85 µs; p99 33, 391, 12 ms | Kept |
| `poller` | A goroutine per connection | 59, 62, 48 µs | 75, 76, 54 µs. At 45,000/s on a busier host no gain showed: 58, 68, 51 against 60, 56, 58. | Kept |
| HPACK decoder | `x/net/http2/hpack` | 3.3% and 3.0% of the gateway's samples | 5.3% and 5.2% | Kept, for about 1 µs |
| Raw `read` and `write` | Package `syscall` | 45.1 µs, at 45,000/s | 45.3 µs | No gain here. Kept for the links between nodes, where 300 writes/s cost 10% more without it. |
| `grpcstream` | grpc-go's client | 3,000/s: 140, 155, 151 µs in the caller, p50 0.22 to 0.28 ms. 60,000/s: 23, 21, 22 µs. | 249, 208 µs, p50 0.33 and 0.52 ms. 26, 25, 27 µs. | Kept |
| The client's response decoder | The generated one | 3,000/s: 157 µs in the caller. 60,000/s: 21.8. Peak: 5.0. | 150; 21.7; 5.4 | Deleted, in "Decode check responses with the generated code" |
| Envoy's wire format | Reflection | 2.9, 3.0, 3.1 µs; 5 allocations | 28, 27, 24 µs; 131 allocations | Kept |

- The fleet load has its own HTTP/2 client, so `grpcstream` and the decoder were measured with `--protocol client`. Their figures include the generator's pacing.
- With grpc-go's client at 60,000/s, batches were larger and the servers used 15 to 17 µs per check instead of 18 to 21.
- No load sends Envoy's requests. Its row is a microbenchmark of a request with 15 headers and its approval, on a busy machine.
- The poller saves CPU and costs latency: a check may wait for the rest of a batch, and the median was higher in five of six pairs. Under overload it keeps the backlog in
  the kernel: revocation p99 was 11 to 17 ms on three cores with it, and 114 to 180 ms on two cores, where it is off ([before checks were paced](overload.md#pacing-checks)).
