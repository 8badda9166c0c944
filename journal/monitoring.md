# Monitoring without a cost on the request path

## Problem
There were no metrics, and `status` was the only view of a cluster. CPU per request is the scarce
resource, and a dashboard is needed most when there is no leader.

## Options
| Question | Options | Choice |
|---|---|---|
| Recording latency | A library histogram for each request; plain arrays on the protocol thread | Arrays. The gateway already computes each latency, and one writer needs no atomic operations. They are copied with each heartbeat, and the Prometheus library formats them at the scrape. The library's histogram was not measured |
| The dashboard's data | The page polls all replicas; the leader aggregates; each replica reads its peers' heartbeats | Heartbeats. They already carried demand, latency sums and round trips. Polling needs cross-origin access to every replica, and the leader's view ends with the leader. The price: means, not percentiles. Prometheus has those |
| Placing regions | Coordinates by name; a layout from round trips | Stress majorization from fixed starts, with an offset on all distances. It is recomputed only when a round trip changes by 30% and 15 ms, so it holds still |
| Logs | Logback's `JsonEncoder`; a small encoder on Jackson | The second, for flat fields and ASCII-only lines |

## What was wrong on the way
- `/readyz` returned the last published status. A blocked protocol thread publishes nothing, so it
  stayed ready for ever. The status now carries its time; `HealthChecksTest` blocks the thread.
- That age was first taken from `System.nanoTime`, while the status had the protocol's clock. The two
  agree until the machine's first suspend.
- The obvious rule for a safe restart, "it is down already, or a failure is still tolerated", lets an
  isolated replica call every other replica safe. The rule counts the other available replicas.
- Region labels below every circle lay across the link to the nearest region, which is the one that
  the quorum uses. They now go on the opposite side.
