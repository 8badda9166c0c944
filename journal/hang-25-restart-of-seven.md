# HANG-25: slow return of 7 replicas after a stop of all (partly fixed)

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
