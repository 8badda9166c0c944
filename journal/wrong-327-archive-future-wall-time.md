# WRONG-327: one future wall time cut every later `--to-time` short

Found by a review of this journal, and shown by an independent tester of the operator's tools (a model).

## How it showed

A leader's clock was a year ahead for one sale. `--to-time` then restored 1 of 12 earlier orders, with exit code 0. The new tests showed the mirror case: a time before a slow leader's term restored that whole term.

## Cause

The search stopped at the first entry with a later wall time, and trusted every entry before it.

## Fix

`TimeSearch` compares the wall times with log time, which never gains on real time, and with the segments' checkpoints.

| Evidence | Result |
|---|---|
| The first later entry has jumped ahead of log time | The search continues to the last credible entry. Checkpoints let it skip segments |
| Entries have stepped back behind log time | Log time dates them |
| The next entry has jumped, and is ahead of its checkpoint; or it is provably earlier; or the result is provably later | A refusal that names the index |

Capping each entry's time by the writer's clock was rejected by reasoning. A slow writer would make later entries look earlier, a backlog has no useful cap, and existing archives would stay wrong.

## What remains

Clocks within 5 s count as equal. If a leader's clock has been off for longer than its error, a time in its term goes by that clock: the archive cannot tell it from a wrong clock of its source.

## Tests

`TimeSearchTest`. `j9_future_wall_time.py` passes.
