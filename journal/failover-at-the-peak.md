# Failover at the peak

**Problem.** At 200,000 operations a second, 48517622 stopped writes for longer than the targets. Triples are Tokyo / Frankfurt / Virginia, on `paired.yaml`.

| Leader | Floor, ms | Simulator at 40,000 writes a second | Real processes, one run | Target |
|---|---|---|---|---|
| Killed | 397 / 277 / 329 | 405 / 280 / 336 | 550 / 400 / 500 | 500 / 340 / 410 |
| Paused | 647 / 527 / 579 | 665 / 526 / 589 | 890 / 800 / 820 | 850 / 700 / 750 |

The floor is that of this election, not of any: the news of the fault reaches a voter, its suspicion reaches the farthest one, whose vote returns (about 250 ms), and the winner commits (148 / 20 / 77). A pause adds the timeout of 250 ms.

## Wrong guesses

The suspects were the index window, the fourth replica's confirmation, grants and admission. The simulator, in which CPU time is free, shows no wait for any of them before the first answer.
The real run's logs had the elections on time, except for one that was 100 ms late, and then 80 to 150 ms more than a round trip before the first answers.

## CPU time after the election

A run with a log of each flush and a CPU profile was void, as the machine's load average was 60. Its CPU samples still show two costs.

| Cost | Evidence | Change |
|---|---|---|
| The winner's first flush sorted its whole backlog for fairness, appended it and encoded it for each follower, partly in interpreted code, before any message left | 26 ms of samples in two winners, in flushes of 58 and 122 ms | A flush at most doubles a leadership's entries, from 256. The queue is sorted only while the window holds it back |
| An election's backlog grows the index window to 131,072, so the next one pads that much. Padding was applied in steps of 4,096 indexes, with one call for each index | 100 ms for 131,072 indexes, and for 393,216 | It is applied in one step, and its results are one `Arrays.fill` |

A constant bound for each flush was rejected by arithmetic: with iterations of 20 ms, 1,024 commands cap a saturated leader at 50,000 writes a second.
**The gain on real processes was not measured.** The sale's region also had 90 to 140 ms more than the others after a pause. That is untraced; its 100,000 waiting reads are the suspect.

## Faults at an opening

Simulated, with the real controller and 2,500 operations a second. Gaps are those of the worst region, some of which send only 25 writes a second.

| Fault | Before | After | Change |
|---|---|---|---|
| A handoff's target is killed: longest gap, ms | 452 / 634 / 522 | 452 / 474 / 351 | The target relayed its neighbor's entries, so that neighbor lacked the handoff and suspected nobody. A relay now ends when its stream closes |
| The old leader's region is killed in the sale's first second: time until the leader is at the sale, s | Over 6 / 5.1 / 1.8 | 2.0 / 2.0 / 1.8 | The controller waited 5 s for a failed region's clients. It now waits only for the demand that has not reappeared |
| The target's region is killed: time until the leader is at its buyers, s | Over 6 in all three | 2.0 / 2.3 / 2.4 | The same |
| The target is paused: longest gap, ms | 898 / 884 / 801 | Unchanged | None |

In all 27 cases of three sales, three faults and three moments, the sale's p90 was at the survivors' floor from the third second on.

- **Seven suspicions during a handoff** were the first fix of the first row, and were in main for two commits. Two replicas can then count different sevens and vote for different candidates. A scripted kill of Virginia's target took 1,197 ms.
- **A paused target misses the targets.** `SuspicionTest.targetOfHandoffGetsOneRoundTripMore` requires that it may stall for 500 ms. Timing it by its heartbeats would give the times of an ordinary pause, and an election for a takeover that stalls for 150 to 250 ms.

## A restarted region

Tokyo's writes stayed at 215 ms, the survivors' floor plus 7, for 7 s after its replicas had restarted. They were voters after 2.1 s, and caught up 5.1 s later.
The leader in Seoul was the last choice as a source, so they fetched from Virginia, and a background transfer's rate grows by a factor of e in 200 ms plus four round trips.
In the simulator that takes 5.4 s, and 2.8 to 4.0 s from the leader, which is now the source if it is over 50 ms nearer than every follower. Up to 2 s of that is the leader's spreading of the last entries, which protects capped links (`BandwidthTest`) and stays.

## Unknown outcomes after a quorum outage

[A run](independent-test-faults.md) had 65 unknown outcomes in Tokyo after 6.7 s without a leader, although its clients wait for 15 s. Its history was not kept.
In the simulator with that fault and rate, the first write timeouts count as congestion, and Tokyo's gateways refuse about 700 attempts as `overloaded` in the last 1.2 s.
The Java client retries that reason only within a budget of 0.2 retries for each call of the last 20 s, and then gives up.
After 1 s without a leader a refusal now says `no_leader`, which takes no budget and is retried at other replicas.

- The first guess was the fixed limit after 5 s without a leader, and the first fix covered only that. Tokyo's leader steps down 2 s after the cut, so that limit was never reached.
- One run on real processes with a cut of 6 s had no unknown outcome, before or after that first fix. So the exhausted budget is inferred, not observed.
