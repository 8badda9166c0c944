# HANG-24: short stalls of a restarted replica stop writes for 19 s

An independent tester of clocks (a model) found it on real processes. With Tokyo dead, a restarted replica was stopped for 150 ms after each 50 ms.

## Cause

With six peers, a start waits 4 s for absent holders. That wait used the capped clock, to which a step of over 100 ms adds nothing.

## Fix

`VerificationClock` adds the time that both the boot clock and one peer's heartbeat times show. Two options were rejected by reasoning:
the boot clock alone lets a clock jump end the wait, and a change to the capped clock would affect leases and holds.

The 1 s for which a start withholds its vote protects leases, and at first stayed on the capped clock.

A campaign seed then stepped the boot clocks of the replica and of a peer together, and the wait ended 0.8 s early. The raw clock must now show the stall too (`VerificationClockTest`). Another seed stepped the raw clock as well, so each heartbeat now shows at most 200 ms. Longer stalls of all replicas at once therefore prolong the wait.

It costs no speed, and changes no format.

## Tests

`ConnectedHolderTest.shortStallsDoNotProlongTheWaitForAbsentHolders` failed before the fix, and `clockStepsDoNotShortenTheWaitForAbsentHolders` guards the other direction.
The planted bug is `stalls-prolong-verification`. The original script passed on real processes, in one run.

`CpuStarvationTest.starvedRestartedVoterDoesNotDelayTheElection` still failed: its replica runs for 8 ms after each stall of 150 ms.
Counting 100 ms of each longer step was rejected on paper, since repeated clock jumps would then end a promise early. Timing the 1 s on a peer's capped clock looks safe, but needs a new field and was not built.

## The withholding (fixed)

A developer (a model) found that a voter needs no restart for this. The withholding after a leader's message uses the same clock, and `liveness/stalls_stop_writes.py voter` had no write in its 25 s.
After 1 s without a leader, a replica now stops making promises, and votes once a new `VerificationClock` shows 3 s (`WithholdingTimeout`). No promise lasts over 1 s.
To end one early, both local clocks must jump by 2 s, and a peer must send 10 heartbeats within 1 s whose times span 2 s more. No message changes, and a replica without stalls votes when it did before.
The tests are `starvedRestartedVoterDoesNotDelayTheElection`, `starvedVoterDoesNotDelayTheElection` and `starvedVoterMakesNoPromiseInTheSecondsBeforeItsVote`.
The planted bugs are `stalls-prolong-withholding` and `promise-outlasts-withholding`.

## The candidates' wait (fixed)

The script still failed twice, with gaps of 19.7 and 10.5 s, and the voter's replies were over 500 ms late. A sweep in the simulator then found a worse case:
with stalls of 550 ms after each 400 ms, no leader was elected in 30 s. Each stall made all replicas unelectable, which restarted their wait before a campaign.
`ElectableTime` now adds up the periods without a leader, across interruptions of under 3 s. The cost is that candidates can start together after such an interruption, and split a vote.
The test is `voterThatStallsBeyondTheContactTimeoutDoesNotPreventTheElection`, and the planted bug is `stall-restarts-candidate-wait`. The script then passed, with 6.7 s, in one run.

## Stalls of seconds (fixed up to 2.2 s)

Stalls of 2.2 s after each 8 ms prevented an election for over 30 s. The candidates gave up, as in [HANG-60](hang-60-short-stalls-delay-election.md).
`WithholdingTimeout` also read a peer's heartbeat only at a reply, so a stall of over 1 s looked like a loss of contact. It now counts each heartbeat after that peer's first new reply.
`voterThatStallsForSecondsDoesNotDelayTheElection` failed before.

## Still open

The voter receives the leader's last message in its first running period, stops its promises in the second, and then waits 3 s. With stalls of 2.8 s, writes resume after 12 s.
`voterThatStallsForNearlyThreeSecondsDoesNotDelayTheElection` is expected to fail.

An independent tester of the election and clock fixes (a model) measured shorter stalls on real processes, with the leader and one follower paused. They widen this bug and HANG-26.

| Stalled voters | Stall | Running period | Election |
|---|---|---|---|
| 0 | | | 2.1 and 2.8 s |
| 1 | 1 s | 8 ms | 10.4 s |
| 1 | 1.5 s | 8 ms | None in 20 s, in three runs. On the busy machine, the voter logged stalls of 2.8 s |
| 2 | 2.2 s | 50 ms | 11.8, 11.8 and 9.3 s |
| 4 | 0.6 and 2.2 s | 150 ms | 19.4, 7.1, 7.1 and 7.4 s |
| 5 | 2 s | 200 ms | 10.4 s |

The cause is not established. The tester suspects that `Candidate` adds twice the longest stall for each rank, while stalled peers keep their ranks.
