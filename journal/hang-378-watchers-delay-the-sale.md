# HANG-378: 100,000 watchers delay the sale, and overload misses its targets

**The sale's latency beside watchers has improved, and its unknown outcomes did not recur, also before the change. Open for the overload's misses**, for which no fix has been attempted. **Found by** the [release's measurements](figures-of-0-1-0.md), and listed by a review (both models).

**Symptom.** With 100,000 watchers the sale had a write p99 of 447 ms and 136,888 unknown outcomes. The run was void: its load generator was 61 ms late. At three times the capacity, [goodput](overload-goodput.md) fell to 63% in one run, against 80%, and recovery took 7 s in another, against 3 s.

**Cause.** The unknown outcomes [did not recur](edge-under-load.md#watchers) in one run before the fix, which still had a p99 of 167 ms, so their cause is an inference. Watchers had no lower priority than requests in two places:
- The rotation's rate was fixed, whatever an update cost. In a busy sale most updates are snapshots, so the fan-out could take every client loop's whole time, and the cores of the other threads.
- Each watcher may hold 32 KiB of the client memory whatever the others hold. Many slow ones could so reach the level at which a sale's larger connections are refused. This was found by reading.

**Fix.** While a process has at least 16 requests in flight, streams take at most a quarter of each loop's elapsed time. Elapsed time includes waiting for a core, so they also yield on a saturated machine.
The settled write p99 was 50 and 46 ms in two runs.

Those runs had a second change, which is reverted: seat updates waited from five eighths of the client memory. An independent tester (a model) held the memory above that with 11 slow downloads of a large snapshot, and every other watcher fell silent for 14 s at a time, heartbeats included. The second cause above, which no run has shown, therefore remains.

| Option | Decision |
|---|---|
| A fixed share | Chosen. It is one sum, and needs no tuning. Only a quarter was run |
| A share that follows the loop's lateness or its wait for a core | Not built. It would leave watchers the spare cores, but reacts only after requests have been delayed |
| Refusing new watchers when a rotation is long | Not built. Each refusal costs a handshake and a retry. The cap of three quarters of the connections remains |

**Cost.** With TLS, the watchers' delay p99 was 1.9 s against 1.6 s, in one pair. A gateway with too many watchers for its share now leaves them waiting, and after 6 s of silence they reconnect. Streams of the change feed have the same share.

**Tests.** `FollowerGroupTest.followersTakeOnlyAShareOfTheTimeBesideRequestsAndAreAllServed` and `StreamHubTest.smallUpdatesContinueWhileOtherConnectionsHoldMostOfTheMemory`.
`PeakLoadTest.test_100_000_watchers_cause_no_unknown_outcome` is no longer expected to fail: its command had no unknown outcome on 32 cores.

## The overload, repeated
Six runs of `tools/overload.sh`, three at a time on 8 cores each of an otherwise idle machine of 32. All were linearizable, and had no election. The capacity is the best step's answers.

| Code and load | Capacity a second | Offered, times that | Goodput | The p99 is below 400 ms after, s | Handoffs |
|---|---|---|---|---|---|
| 3eee700d, as the script has it | 88,000 | 5.4 | 84% | 1 | 2 |
| | 128,000 | 3.7 | 89% | **6**, and normal after 8 | 6 |
| | 122,000 | 3.9 | **69%** | 3 | 10 |
| With HANG-706's second fix, and `--rate-scale 0.7` | At least 119,000 | At most 2.8 | 109%; 111%; 134% | 0; 1; 1 | 4; 6; 6 |

So both misses recur, here at nearly four times the capacity. In the last row every step was answered in full, so its goodputs are upper bounds. The run with the lowest goodput had the most handoffs, which fits [the suspicion](overload-goodput.md#result) that the load moves between regions. That was not traced, and no fix was attempted.

`PeakLoadTest.test_overload_keeps_the_goodput_and_ends_within_3_s` makes three runs, and is expected to fail. It can pass by chance. Its assertions were checked on these six runs' figures, but the test itself was not run.
