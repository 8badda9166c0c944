# HANG-24: short stalls of a restarted replica stop writes for 19 s

An independent tester of clocks (a model) found it on real processes. With Tokyo dead, a restarted replica was stopped for 150 ms after each 50 ms.

## Cause

With six peers, a start waits 4 s for absent holders. That wait used the capped clock, to which a step of over 100 ms adds nothing.

## Fix

`VerificationClock` adds the time that both the boot clock and one peer's heartbeat times show. Two options were rejected by reasoning:
the boot clock alone lets a clock jump end the wait, and a change to the capped clock would affect leases and holds.

The 1 s for which a start withholds its vote protects leases, and stays on the capped clock. It overlaps the 4 s, and lasts as long as they do at a
share of 25% of the time. A replica that runs for much less than that, between stalls of over 100 ms, still delays an election that needs it.

A campaign seed then stepped the boot clocks of the replica and of a peer together, and the wait ended 0.8 s early. The raw clock must now show the stall too (`VerificationClockTest`). Another seed stepped the raw clock as well, so each heartbeat now shows at most 200 ms. Longer stalls of all replicas at once therefore prolong the wait.

It costs no speed, and changes no format.

## Tests

`ConnectedHolderTest.shortStallsDoNotProlongTheWaitForAbsentHolders` failed before the fix, and `clockStepsDoNotShortenTheWaitForAbsentHolders` guards the other direction.
The planted bug is `stalls-prolong-verification`. The original script passed on real processes, in one run.

`CpuStarvationTest.starvedRestartedVoterDoesNotDelayTheElection` is expected to fail: its replica runs for 8 ms after each stall of 150 ms.
Counting 100 ms of each longer step was rejected on paper, since repeated clock jumps would then end a promise early. Timing the 1 s on a peer's capped clock looks safe, but needs a new field and was not built.
