# Baseline

The tag `baseline` is commit `d3b192b5facd9dd4f053eddb3a2085540accbbbd`. Later gains are measured
against it. Its data directories and wire format do not mix with later commits'.

One run each, on `paired.yaml` with fsync on. The cluster, relay and generator shared 24 cores of a
32-core AMD EPYC virtual machine with one ext4 disk; builds and simulations ran on the other 8. Every
history was linearizable, with nothing lost, duplicated, unknown or failed, and no run was void.

## follow-the-sun.yaml
21,719,839 operations, 40,000 a second from 30,000 client ids. The fixed majority is the same commit
with `controller=false`, `leader=virginia` and `replication_quorum=5`. Times are in ms.

| | Tokyo | Frankfurt | Virginia |
|---|---|---|---|
| Network floor | 33 | 21 | 77 |
| Sale writes, settled p50 / p99 | 35.4 / 39.2 | 23.5 / 26.8 | 80.2 / 83.6 |
| The same, fixed majority | 245.2 / 248.3 | 188.5 / 191.2 | 95.6 / 98.0 |
| Sale writes, whole-phase p99 | 47.2 | 252.2 | 116.4 |
| Hot region's reads, settled p99 | 36.1 | 24.1 | 80.8 |
| All operations, settled mean | 60.1 | 48.2 | 91.4 |
| The same, fixed majority | 160.5 | 117.9 | 94.1 |
| Other regions' write p99 | 190 to 268 | 184 to 270 | 160 to 267 |
| The same, fixed majority | 99 to 277 | 98 to 276 | 174 to 276 |
| Worst second's p99 (fixed majority: 274) | 334 | 311 | 320 |
| Longest gap in the hot region's acknowledged writes | 73 | 42 | 123 |
| `settle_s`, from the end of the 2 s ramp | 0.8 s | 0.8 s | 1.2 s |
| Leader arrives, from the start of the ramp | 2.8 s | 2.8 s | 3.2 s |
| Rejected writes, as events sell out | 41% | 44% | 45% |

Server CPU was 224 s for each million operations, and 212 s for the fixed majority.

Following the sale has a price: during Tokyo's, writes from London rise from 175 to 253 ms, and from
Virginia from 99 to 190 ms.

## Other workloads
| Workload | Result |
|---|---|
| `browse-then-buy.yaml` (at 52f9ed0) | The controller went to `w = 7` with quorum reads in both browsing phases, and to `w = 3` in Tokyo for both sales. Mean read while browsing: 46.3 and 45.2 ms |
| The same with `replication_quorum=3` | 132.0 and 130.0 ms, so the ratio is 0.35. The leader stayed in Tokyo; the best one for `w = 3` would give about 112 ms by calculation, a ratio of 0.41 |
| `oscillation.yaml` | 3 leader moves in 5 minutes, all in the first 17 s |
| `faults-at-peak.yaml` (at d14b6fe) | Writes resumed 2.06 s after the leader and its nearest follower were killed |

The two earlier commits differ from the tag, in the replicas' code, only by the handling of malformed
files and of late snapshot offers.

## Where the time goes next
- Settled p99 is 6 to 7 ms above the floor, and the median 2.4 to 3.2 ms.
- CPU is mostly a fixed cost of small batches: the same code used 55 s for each million operations in
  a run that averaged 200,000 a second.
- Every read in the hot region waits for the third-nearest replica, which leases would end.
