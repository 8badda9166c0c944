# HANG-53: cheap commands with large results stop other writes

Found by an independent tester of the embedding and client fixes (a model). It is a sibling of HANG-30, and **remains open**.

## Symptom

After ordinary load, 4 embedded sessions pipelined 1,000 commands each, with results of 1 MB. A small request at another replica timed out after 15 s, without a fault or an election.

## Cause

Execution waits until the change feed has written the results, and later commands wait behind it. The leader's execution window counted only the time in the state machine, and the earlier cheap load had opened it beyond the whole burst.

## Partial fix

A command's measured cost now includes the time for which execution was suspended for the feed. That shrinks the windows that follow the first, and lets other clients' proposals go first.

## What remains

A result's size is unknown until its command has committed, and a committed command must run and reach the feed. So the first window after a high rate of cheap writes still commits whole. These were rejected by reasoning:

- A window that is safe for any result: at 1 MB each and 100 MB/s it has under 1,000 commands, or a few thousand writes a second between regions.
- A window for each session: one that changes from small results to large ones, or many sessions, pass it.
- Executing ahead of the feed: that is CRASH-21.

## Tests

`ResultBacklogTest.costOfACommandIncludesTheWaitOfItsResultForTheFeed` covers the partial fix, and `firstWindowAfterCheapCommandsIsAppliedWithinTenSeconds` is expected to fail.

The outcome of `tools/reproductions/clients/large_results_stop_other_writes.py` depends on the disk. Before the partial fix, one run waited only 8.7 s. With it and `SESSION_COUNT=8`, the request still times out after 15 s.

## Cost

A slow feed disk now shrinks the leader's window. The benchmark was not measured.
