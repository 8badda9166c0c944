# Independent test of conditional commit and admission

By an independent tester (a model), on 38112dce. It found no lost write, stale read, repeated write or wrongly stopped leader.

## Real processes
Each ran once, at 200 operations a second on three shared cores, so the latencies are void.

| Run | Faults | Result |
|---|---|---|
| 5 replicas, 130 s, 45% of the load from Europe and Virginia | 3 isolations (2 one-way), 2 pauses, 2 kills, 2 wipes; each wipe with a pause or the leader's kill | 25,920 operations, linearizable, none lost, duplicated or unknown |
| 7 replicas, 125 s, the last 30 with `max_staleness_ms: 500` | 14 leader moves, 6 quorum changes, 3 isolations of the leader with its neighbour, 2 pauses, 1 kill of both | 25,135 operations, likewise |
| 7 replicas, leader in Tokyo, 24 orders through Virginia | None. Each seat was read in Tokyo right after the acknowledgement | All sold. The median order took 156 ms, so the commits were conditional |
| One more such order | All replicas killed at its acknowledgement, both Tokyo disks and a third emptied, then `recover --confirm` | The gateway's log won. All 25 seats are sold, and the last order kept its id |

The two faults that waited for a handoff or a quorum change fired by timeout instead.

## Reading
- Conditional commit follows its design. Leader reads, lease reads and the barriers of stale reads use the read position, which includes offers.
- `IndexWindow` admits commands from the leader's commit index. A gateway's higher index lies within the leader's log, so it allows no further command, and an elected leader pads after its last entry.
- `SharedReads` is linearizable: a call joins only an unsent request. Only pinned calls can be cancelled, and those are never shared.
- A dropped write gets `unknown`, never a definite failure, and keeps its sequence. A skipped sequence leaves its set when it runs, so it cannot run twice.
- The monitor's check of a stored commit uses the existing commit check, at an earlier time. Accepted.

## The argument for HANG-30 and HANG-53
**Agreed in part.** Two runs that differ only in later costs are indistinguishable, so `r` commands a second force a window of `r` times a commit's latency.
That makes a stall of over 10 s unavoidable at high rates. It does not force the present window: 100 commands a second with commits of 33 ms need 4 commands, and [may get about 3,072](admission.md#execution-cost), which is 123 s at 40 ms each.
That excess buys fast openings. It is a trade-off, and from 100 to 6,000 commands a second a regression, so that part is open and not impossible.

## Changed tests
| Test | Verdict |
|---|---|
| HANG-53's, now in `AppendWindowTest` | Weaker: its costly commands are of another kind than the cheap ones. The original case is the remainder above |
| `costlyCommandsThatResembleCheapOnesGetOnlyOneLargeWindow` | It proves a small second window. Its bound on the first allows over 12 minutes of execution |
| The cost of a result's write to the feed | The same bounds, but in a fixture whose feed writes take no time, so it tests an estimate and no longer a measured wait |
| `SlowHolderTest`'s added 8 MB | Accepted from the diff: it restores the precondition, and changes no assertion |

## New tests
`LargeMessageTest.httpUploadOnAConnectionThatFallsSilentSucceedsWithinTenSeconds` (HANG-73) runs the client's HTTP policy over simulated connections.
`ExpiredUnaryCallTest.callsThatWereCancelledInTheSocketAreNotSubmitted` (HANG-170) shows one cause of a plain stub's collapse: a replica submits calls whose cancellation is already in its socket. It does not measure the collapse, so a fix also needs `tools/retry-storm`.

## Not checked
Nine replicas, high rates, pinned quorum reads, rollbacks and memory reverts, shared reads and cancelled writes on real processes, and the rename of `CreditControllerTest`. No run confirmed that a regional read occurred.
