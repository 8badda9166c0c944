# HANG-25: slow return of 7 replicas after a stop of all

## Found by
An independent check on separate machines, and in part an independent tester of histories (models).

## Symptom
Writes resumed after 9 to 14 s, and unknown outcomes went on for 11 s more.

## Attempts
In the simulator, under 600 requests a second, the longest gap was 5.4 s, and no request failed from 8 s on. The wait for absent holders takes 4 s of that, and protects against a rollback.
The simulator has no start of a JVM and no CPU limit, which are the likely rest. The script was not rerun, and nothing was changed.

## Test
`LeaderReplacementTest.sevenReplicasServeTheirLoadWithinTenSecondsOfARestartOfAll` passes, as it did before this round.

## Later rerun
`history/known_bugs.py K14` passed once, with all processes on 4 cores: the longest gap was 6.8 s after all 7 accepted connections, and the last probe failed at 11.0 s.
That does not show a fix. The benchmark measured a write outage of 15 to 16 s, and achieved only 6,700 of 40,000 operations a second. The history was linearizable, with no lost write.

## Fix
`CpuStarvationTest.sevenStarvedReplicasResumeWritesWithinTenSecondsOfARestartOfAll` stalls all 7 for 90% of the time, and writes resumed after 12 s.
The waits after a start omitted such stalls, as in [HANG-24](hang-24-stalls-prolong-verification.md). That is one way in which a lack of CPU time breaks the 10 s; it is not shown to be the benchmark's.
The withholding of the vote no longer does, and writes resume after 8.9 s in that test. `K14` was not rerun.

## Still open
The wait for absent holders counts at most 200 ms for each heartbeat, so longer stalls of all 7 prolong it. That bound stays, as campaign seeds ended the wait early without it.
`longerStallsOfSevenRestartedReplicasDoNotProlongTheWaitForAbsentHolders`, with stalls of about 400 ms, is expected to fail.
The fix of HANG-60 does not change its 19 s, of which that wait alone takes about 9 s.

## Stalls of 400 ms (an attempt, whose clock was reverted)

The test has leases on, and every step of an election costs it one stall. No single change was enough. Simulated seconds until all seven had a write, for seeds 1 to 3:

| Change | Seconds |
|---|---|
| None | 14.0 for seed 1 |
| All of the following | 9.3, 9.3, 9.8 |
| Without the heartbeats that stand for a pre-vote | 10.4, 10.4, 10.7 |
| Without a heartbeat at the promotion | 10.2, 10.2, 9.6 |
| With an allowance of 2 s for jumps | 9.7, 9.7, 10.2 |
| With none, which `twoStepsOfAllClocksDoNotEndTheWaitForAbsentHolders` refuses | 8.3 for seed 1 |

- **The clock.** `VerificationClock` counts heartbeat intervals of up to 1 s whole, less 1.5 s in all, if both local clocks and the heartbeats of the `e - 1` other voters show them. It also advances at each heartbeat, and not only at replies.
- **The pre-vote.** The best candidate's first election after its start takes the voters' heartbeats as their pre-votes, if they report no leader and its term. The models have no pre-vote, so no modeled rule has changed.
- **The promotion** is announced at once.

Starting the vote during the wait was rejected by reading: a replica that is still verifying cannot vote in a term that a peer's reply has shown, so the early term would be lost.

**Cost.** Stalls of all seven equal jumps of all their monotonic clocks, so any fix trusts those clocks more. One or two such jumps of up to 0.85 s count as before. Three or more, each under 1 s and on all seven machines during the 4 s, now shorten that wait by more than the 100 ms each that they did before.
To end a promise early they must add up to 3.5 s within one second. Ten jumps on two machines could do that before, and still can. It takes at least three peers, so a cluster of up to five with only `e` running keeps the old rule.

**What remains.** A heartbeat interval of over 1 s counts as a loss of contact, and each step still costs a stall. So even with this clock, stalls of all seven from about 0.5 s on exceed the 10 s after a restart of all.

**Why the clock was reverted.** The wait guards against a rollback, so its cost is a sale that survives without it, and no fix of an outage may have that cost. An independent reviewer (a model) showed that loss with three steps of 0.8 s, which `ConnectedHolderTest.threeStepsOfAllClocksDoNotEndTheWaitForAbsentHolders` now guards. 624b421b has the clock. The other two changes stay, and the test is expected to fail again.

**A mistake in this fix.** In campaign seed 602030318, two restarted voters had just fetched the same entry. Each ranked itself first, skipped its pre-vote, and they split the term. Only a candidate whose log is unchanged since its start now skips it.
