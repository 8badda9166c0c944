# How callers get and return clock tokens

[clock-tokens.md](clock-tokens.md) has the protocol's rule. This entry is about the API, the clients
and the controller.

## The fault on real processes

Nine replicas on `paired.yaml`, the leader pinned to `tokyo-1`. A preloaded library subtracts an
offset from every `clock_gettime`; it must also replace `dlsym`, through which the JVM's linker finds
that function. Isolate Tokyo, send both of its replicas SIGSTOP, sell a seat in Virginia (1.6 s), add
the pause to the offset, send SIGCONT, and read the seat at `tokyo-1`. Three rounds each:

| Version | Before the pause | After it |
|---|---|---|
| cffc894 | `lease` | `ok`, `lease`, **free**: 6 of 6 reads stale |
| Without a token | `leader` | `unknown`, `no_leader`: 3 of 3 |
| With a token | `lease`, after 0.65 s | `unknown`, `no_leader`, after 2.3 s: 3 of 3 |

## Decisions

The alternatives were rejected by reasoning, and not measured.

| Question | Choice | Rejected |
|---|---|---|
| When is a token's time read? | At the request's arrival | When the response is built: the caller counts from its send, so a 250 ms request would cost 250 ms of a lease. For this reason a token in `ResponseBatch`, the first design, was removed |
| Which responses have one? | The status, and the first read of a batch | Writes too: a resend's response would differ from the first |
| Where does the Java client get them? | From its status probes, every 100 to 500 ms | From each connection's responses: one of 30,000 connections carries about one request a second, and a failover's target none |
| Which token is returned? | The newest that is old enough, unless its probe was slower than an older one's by a tenth of their difference in age | Always the newest: a probe that waited 500 ms can cost that much of a lease |
| How old is old enough? | The server says: its longest round trip plus four heartbeat intervals, 632 ms in Tokyo | Two intervals, the least that works: one late heartbeat would end lease reads. A fixed 1 s does not fit every topology |
| How do unary and HTTP reads carry it? | Two fields of each read message | Headers: two more code paths, and invisible in the `.proto` files |
| Which clock measures the elapsed time? | The larger of the monotonic and the wall clock's | `System.nanoTime` alone stops while the machine is suspended, and Java 17 cannot read `CLOCK_BOOTTIME` |
| Does the CLI wait for a token? | No | A wait of 0.6 s to save one round trip |

The controller mixes each gateway's `lease` and `leader` latencies by its share of usable tokens, and
gateways report only such reads for grants. Otherwise callers without tokens would get grants that
lengthen every write and serve no read. The share is not in the controller's state, whose format is
unchanged: a successor starts from the gateway's totals.

## Shares of the read strategies

`paired.yaml` with `--rate-scale 0.25`, alternating. The machine had 32 cores, a load average of 46 to
123 and up to 4.4% steal. Every run was linearizable and **void** for lateness, so the latencies
compare nothing finer than a factor of two, and no p99 is given.

| Workload | Run | `lease` | `regional` | Other | Mean read |
|---|---|---|---|---|---|
| `follow-the-sun.yaml`, `--time-scale 0.08` | cffc894 | 86.3%, 78.9% | 13.1%, 13.7% | 0.6%, 7.4% | 54, 158 ms |
| | Tokens | 87.8%, 88.4% | 11.1%, 11.5% | 1.1%, 0.2% | 69, 54 ms |
| | Tokens, `--api http` | 85.4% | 14.4% | 0.3% | 276 ms |
| | `--no-clock-tokens` | 0 | 0 | 100% | 136 ms |
| Its first phase alone, for 15 s | cffc894 | 48.4%, 45.3% | 51.3%, 44.3% | 0.2%, 10.5% | 39, 174 ms |
| | Tokens | 48.5%, 49.0%, 73.3% | 51.5%, 51.0%, 20.2% | 0, 0, 6.5% | 36, 37, 261 ms |
| | Tokens, `--connections 30000` | 49.1% | 50.9% | 0 | 47 ms |

The two points of regional reads that the second row lacks all come before the second sale: those
runs made no grant and no move in their first seconds, at twice the usual latency, probably because the
controller saw an overload. Their second and third sales have the release's shares within 7 points in
every region. The second workload was run to check that phase, and shows no difference at a load
average near 50. Its two outliers ran at 85 (cffc894) and 123 (tokens).
