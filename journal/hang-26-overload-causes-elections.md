# HANG-26: elections and failed requests under overload (partly fixed)

## Found by
Earlier benchmarks. An independent tester of histories (a model) could not repeat it.

## Symptom
Overload caused elections, and planned changes near the capacity failed requests.

## Attempts
In the simulator, all nine replicas stalled for 160 to 400 ms after each 20 to 28 ms of running. In 20 s there was no election and no failed request.
The simulator charges no CPU time for work, so that is weak evidence. No run on real processes was made, and nothing was changed for this bug.
[One cause](hang-12-credits-after-disk-spike.md) of an overload that outlasts its load is fixed.

## Test
`LeaderReplacementTest.stallsOfAllReplicasCauseNoElection` passes, as it did before this round.

## Later rerun
With all processes on 4 cores, `history/known_bugs.py K17` showed the bug in one run: 543,632 of 800,563 outcomes were unknown, and the leader changed 4 times. Elections and handoffs were not told apart.
The host achieved 12,800 of 40,000 operations a second. `K16` failed in its set-up, as its rate exceeds that capacity. Both histories were linearizable, with no lost write.

## A leader's own stall (fixed)
`CpuStarvationTest.longStallsOfAllReplicasDoNotStopWrites` stalls each replica for about 2 s after each 0.5 s. The leader counted its own stall as its followers' silence and stepped down.
No election followed. Its timeouts now omit its last stall of 0.5 to 5 s (`RecentStall`), and the planted bug is `own-stall-counts-as-silence`.
A cut-off leader therefore steps down later by its stall, in which it has committed nothing (`isolatedLeaderOmitsOnlyItsOwnStallFromTheSilence`).

Of 32 simulated patterns with stalls of up to 2.8 s, 18 had a step-down before and none after. Six still have a gap of over 10 s at some gateway.
`liveness/stalls_stop_writes.py all` did not show the step-down on real processes. Its longest gap was 9.2 s before the fix, and 10.7 and 7.9 s after it.

## Still open under stalls
- Each of those three runs had two handoffs, because equally stalled replicas found each other slow.
- A dead leader was not replaced, as a candidate needed replies of 6 peers within 500 ms. Since the fix of [HANG-60](hang-60-short-stalls-delay-election.md), writes resume after 9.3 s with stalls of 1.2 s after each 250 ms, and after 13.8 s with 2.2 s.
  `longStallsOfAllReplicasDoNotPreventAnElection`, with 2.8 s, is still expected to fail. Each replica runs three times in its 10 s, and even a live leader has a gap of 25 s under those stalls.
- Another run of `K17`, before this fix, had 531,663 unknown outcomes at three times the host's capacity. It had no election: the controller chose all 4 leader changes, 8 to 9 s apart. Why it did was not examined.

## Retries that sustained a backlog (fixed)
Without its elections, the burst of [HANG-38](hang-38-overload-causes-elections.md) still stopped all writes for the whole 60 s of its script. Each retry became another entry, behind a queue of over 5 s.
Credits count requests, and 200 never reach their minimum. After a timeout, a gateway now also limits the bytes of its pending writes (`WriteByteLimit`).
Writes of over 1 KiB can therefore get `overloaded` after any timeout, until answers have raised the limit.

| Attempt | Result |
|---|---|
| A limit on the leader's uncommitted bytes | It admitted resends that had nearly timed out, and gaps of 14 s went on |
| Doubling the limit after answers within 2 s | The limit overshot, and caused another gap of 8.9 s |

`BacklogAttributionTest.retriesDoNotSustainTheBacklogOfABurst` shows it, and the planted bug is `retries-sustain-backlog`.
The first copy of the burst is still appended whole, and delays other writes for 16 s: `otherWritesDoNotWaitTenSecondsForTheBytesOfABurst` is expected to fail.
A trial passed that test with a limit of 2 MiB on the leader's uncommitted bytes, together with the reordering and expiry of proposals that slow commands get.
It was not kept. A fixed limit caps the throughput of healthy links, and still exceeds 10 s on slower ones. One that follows the commit rate was not tested.

## Retries at all gateways (open)

An independent tester of the leader's health rules (a model) sent 4 MB in records of 900 bytes to nine gateways with 20 Mbit/s each, and resent every unknown write. No write succeeded in the 50 s observed; without resends the gap was 18 to 30 s.
The gateway's byte limit exempts writes of up to 1 KiB. Records of 1,200 bytes gave 47 s in one run, so there is a second cause.
`retriesAtAllGatewaysDoNotSustainTheBacklogOfSmallWrites` is expected to fail, and the script is `retries_sustain_backlog.py`.

A trace of that test showed two more causes. Followers that lag send their batches to a proxy too, so 4,428 writes were 6,888 entries before any client had resent one.
The leader's queued link then causes elections, and each new leader gets every pending batch at once. The leader changed up to 7 times in 35 s, and at least 3 times with each rule below that covered the records.

These changes of the gateway's byte limit were tried in the simulator, with seeds 1 to 4. Each cell has the range of the longest gap in seconds, of 15 s observed.

| Attempt | Records of 200 bytes | 900 bytes | 1,200 bytes |
|---|---|---|---|
| Exempt only 256 bytes | | 10.2 to 14.4 | 14.6 to 15 |
| The same, and start at 16 KiB | | 4.0 to 7.0 | |
| The same, and start at 8 KiB | 15 | 4.6 to 14.6 | 8.8 to 15 |
| No exemption, a limit inversely proportional to a small write's size, and 8 KiB | 8.6 to 12.9 | 4.2 to 12.4 | |
| The same with 1 KiB | 7.0 to 9.0 | 4.4 to 7.8 | 3.8 to 14.4 |
| The same, doubling only after answers within 500 ms | 5.8 to 9.2 | 3.0 to 7.8 | 3.8 to 13.4 |
| The same with 4 KiB, and no change of route while the limit applies | 7.0 to 15 | 3.4 to 7.4 | 3.6 to 14.2 |

None was kept. Several pass the test, but only for its record size or its seed, and the last four refuse ordinary writes after every timeout.
A gateway acts only after its first timeout, when the leader's queue already exceeds the election timeout. The remaining idea is a bound at the leader that follows its commit rate.

## Five attempts at stalls of all replicas (failed)

Each replica runs for 250 ms after each stall, and leases are on. The cells are simulated seconds until every gateway has had a write, for seed 1; 40 means none in that time. Each change was built, and none was kept.

| Change | Leader killed; stalls of 1.2 s | 1.5 s | 1.8 s | 2 s | 2.4 s | 2.8 s, the test | Live leader; 2 s | 2.8 s |
|---|---|---|---|---|---|---|---|---|
| None | 9.3 | 15.9 | 11.3 | 12.7 | 14.3 | 40 | 19.6 | 40 |
| A: a gateway that has stalled itself takes no proxy | 9.3 | 15.9 | 11.3 | 12.7 | 14.3 | 40 | 19.6 | 40 |
| B: a request's timeout omits the gateway's last stall | 6.6 | 11.3 | 13.2 | 14.7 | 32.8 | 17.3 | 15.2 | 31.4 |
| D: a stalled replica gives a fast ballot 6 s before its pre-vote | 16.9 | 17.8 | 17.5 | 19.6 | 35.2 | 40 | 19.6 | 40 |
| E: a stall does not lower a candidate's rank | 9.3 | 15.9 | 11.3 | 12.7 | 14.3 | 40 | 22.1 | 40 |
| B, and C: the witnesses' window is 8 s | 6.6 | 11.3 | 13.2 | 14.7 | 32.8 | 17.3 | 4.0 | 5.5 |
| A, B and C | 6.6 | 11.3 | 13.2 | 14.7 | 17.2 | 17.3 | 4.0 | 5.5 |
| All five | 18.3 | 18.7 | 13.5 | 20.2 | 25.0 | 17.7 | 4.0 | 5.5 |

The review's guess was that ballots depose each other, and D tested it. It only delayed the election: in the test's trace the fast ballot is split, and with leases on it needs all eight votes.

With a live leader the cause is the witnesses' rule. A commit needs four replies to a heartbeat of the last second, so it happens only when running periods coincide. C ends that, but widens LOSS-12 from one second to eight, so it is not a fix.

After a kill, every step costs a running period, and the test's last gateway has three in its 10 s. The election alone takes four now.
