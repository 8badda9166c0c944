# Watchers, retry storms and many connections on 32 cores

## Questions
None of these fits a machine of 8 shared cores, so they run on one virtual machine of 32.
1. Why do 100,000 watchers cost a sale its outcomes ([HANG-378](hang-378-watchers-delay-the-sale.md)), and does a limit on their share of the event loops end that?
2. Does `tools/retry-storm` recover within 3 s, for gRPC stubs and for HTTPS, when the callers have enough cores not to limit themselves?
3. What is the main job's write p99 on 30,000 TLS connections, now that their reads are not shared ([OTHER-382](other-382-disabled-sharing-shares-more.md))?

The machine had 32 AMD EPYC cores. "Before" is the build without b69fd068 and its parent.

## Watchers
`./sunlog bench --workload workloads/watched-sale.yaml --gateways 2 --warm-up 30 --watchers 100000`, one run each, in this order. Times are in ms.
All were linearizable, and every watcher ended with the cluster's map. All are void as latency measurements, as the generator was 25 to 113 ms late; the opening saturates the machine.

| Build | Unknown | Settled write p50, p99 | Settled read p99 | Worst second's p99 | Watchers' delay p50, p99, maximum | Reconnections |
|---|---|---|---|---|---|---|
| The streams' share and the handshake queue, `--secure` | 0 | 39.1, 49.8 | 11.2 | 1,466 | 599, 1,872, 3,254 | 190 |
| Before, `--secure` | 0 | 50.9, 167 | 84.5 | 2,343 | 623, 1,594, 2,845 | 0 |
| b69fd068, without TLS | 0 | 38.0, 45.6 | 8.3 | 1,196 | 591, 1,453, 2,112 | 0 |

**The unknown outcomes did not recur before the change either**, so these runs do not show what ended them. The speed changes since 0.1.0 have lowered the servers' CPU time, and the machines differ.
There was no time for three alternations. The 190 reconnections were not traced; that build could still leave an old handshake waiting behind newer ones.

## Retry storms
`SHARE_CORE=1 tools/retry-storm/run.sh JARS KIND SENDERS PHASES`: one replica on half a core, callers on six, and deadlines of 300 ms. Another job used the other 24 cores. The builds alternated.

| Callers and phases | Build | Answers a second in the excess | In the first four seconds after it |
|---|---|---|---|
| `pool 5 200x3 1000x4 3000x8 40000x6 3000x8` | Before, three runs | 0 | 0, and 0 for four more |
| | After | 3,374 to 5,988 | 5,336, 6,435, 5,697, 4,982 |
| | | 1,643 to 5,886 | 5,475, 5,689, 6,309, 4,628 |
| | | 848 to 5,377 | 5,562, 7,327, 6,112, 4,911 |
| | | 1,469 to 6,432 | 7,447, 6,818, 6,173, 4,427 |
| | | 3,364 to 10,191 | 9,918, 9,170, 9,204, 4,074 |
| `frames 8 10000x8 30000x4 150000x6 10000x8` | Before, three runs | 0 after the first second | 0, and 0 for at least two more |
| | After | 0 after the first second | 338, 32,370, 30,068, 20,559 |
| | | 0 | 13,401, 36,767, 40,363, 12,647 |
| | | 0 after the first second | 8,653, 36,440, 37,762, 15,242 |
| `stub 5 2000x4 10000x10 100000x6 10000x6` | Before | 0 to 762 after the first second | 21,823, 29,184, 25,216, 9,970 |
| | After | 1,214 to 7,973 | 27,420, 25,351, 33,823, 9,969 |
| | | 0 to 7,499 | 16,600, 29,402, 25,346, 10,000 |

Figures above the offered rate are callers of the excess, which retry for 3 s. From the fifth second, every run after the change had the offered rate.
- Before the change, the HTTPS pools had collapsed already in the warm-up. The first of the three `frames` runs before it was not in the alternation.
- Five real stubs on six cores are too slow to cause the lasting collapse, so only the imitated ones show the gain. An earlier pair had 0 to 8,157 with the threshold of 8,192, and 2,696 to 15,306 before.
- A cold replica answered almost none of the imitated stubs' 10,000 a second for 3 to 7 s, in both builds. One run after the change also collapsed at 30,000, as did one before it.

## 30,000 TLS connections
`./sunlog bench --secure --workload workloads/follow-the-sun.yaml --time-scale 0.15 --connections 30000 --warm-up 45`, one run each, with the streams' share and the handshake queue. Both were linearizable, with no unknown outcome.

| API | Validity | Settled write p50 | p99 | CPU s per million |
|---|---|---|---|---|
| `--api http` | Valid | 36.4, 23.2, 80.5 | 43.8, 29.7, 96.8 | 220 |
| `--api grpc` | Void: 26 to 53% steal time | 398, 77, 118 | 1,636, 518, 396 | 202 |

So unary gRPC still has no valid figure.

An independent tester's 30,000 HTTPS clients checked that the slower accepts do not bring back [HANG-360](hang-360-one-accept-per-poll.md). After Tokyo's kill, the last client had a write answered at 6.9 s, and `/livez` took at most 0.09 s. The tester had measured 8.0 s before the change, on another machine. Each is one run.
