# Stateless gateways

## The problem
A single TLS request costs a replica 70 to 83 µs, against 4.7 in a batch, and the replica set is fixed. So TLS, parsing and the fan-out of streams need processes that can be added.

## The design
The HTTP and gRPC adapters depend on `ApiService`. A replica implements it on its node, and a gateway on one `SunlogClient`. Only this design was built; the alternatives below were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| How does a write go upstream? | `forwardRequest`, in no session | `Session.submitRequest` gives a write without `client_id` the gateway's id, so a resend would repeat it |
| Whose token? | The gateway checks the caller's role, and uses its own token upstream | The caller's token needs a connection for each token, and no shared subscription |
| What is a barrier? | The index of a feed page | An inventory read's index skips entries that cannot change its answer |
| The status | The nearest replica's latest, with the role `gateway` | Forwarding sends every client's probes upstream, and the role `leader` would attract the clients' writes |
| An absent event's stream | Empty states at that index, and a new upstream stream after 250 ms | Ending the topic can give `event_not_found` to a watcher that has seen the creation |

A wrong guess: the absent event's token had an empty log tag, which the SSE encoding refuses. `SunlogGatewayTest` found it.

## Measurements
All processes and the generator shared three cores of a machine with a load average of 30 to 45. Each row is one run, with TLS and HTTP, and a linearizable history.

`workloads/gateway-faults.yaml` at 500 requests/s, on three replicas with two gateways a region and 100 watchers: a gateway was killed, then the leader, and then a gateway was paused.
No write was lost or repeated, no outcome was unknown, and every watcher ended with the cluster's map. The write outages were 0.24, 0.10 and 0.10 s. The slowest change took 3.1 s to reach a watcher.

6,000 requests/s, 80% reads, on one replica, with the optimizing compiler. CPU time is from `schedstat`, over 10 s:

| Gateways | Warm-up, s | Client loops, µs a request | Upstream thread | Compilers | Shares | Unknown of 179,845 |
|---|---|---|---|---|---|---|
| 1 | 25 | 73 | 47 | 25 | | 0 |
| 2 | 25 | 87 | 62 | 46 | 51%, 49% | 0 |
| 1 | 15 | 100* | 40* | 131* | | 0 |
| 2 | 15 | 112* | 43* | 134* | 99.7%, 0.3%* | **1,782** |

\* Sampled by mistake over 12 s of the warm-up.

Without the compilers that is 120 µs, or 8,300 requests/s for each gateway core. Batches are tiny at this rate, so the upstream thread's share should fall under load; that is unmeasured.
Three shared cores cannot show whether two gateways carry 1.8 times as much as one.

The 1,782 unknown outcomes came from requests of the run's third and fourth seconds, while medians were near 1 s. In its warm-up the clients had used only one gateway.
Probably the other then got its share while still cold, on saturated cores. The cause is untraced, and the longer warm-up does not show that it is gone.

## Next
Run one upstream client on each client loop, which removes two thread hand-offs and the single upstream thread. Forward responses without parsing them. Forward `timeout_ms` and cancellations.
