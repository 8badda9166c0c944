# LOSS-42: a start without log segments lowers the mark

An independent tester of the core (a model) found it on real processes. A sale commits on three replicas, which die. One of them starts without its log segments, and is flagged.
Its volume then returns to a snapshot from before the sale, without a reboot. It voted, and the seat was sold again.

## Cause

Every start wrote the end of its log to the mark, unless a special case had replaced `identity`. That case needed metadata, a readable mark and damage in the log.
So a snapshot from before the first metadata lowered the mark too. So did a corrupt or unreadable mark, and a new `identity` with a reused inode on a file system without birth times.

## Fix

The default is reversed. A start writes to an existing mark only if it has read that mark, and its undamaged log has reached it.
Otherwise `ExternalMark.preserveUnreachedMarks` replaces `identity` until the file has no mark. A crash between any two steps leaves the earlier mark unchanged.
For an unreadable mark, the start first creates `outdated-mark`, so that the directory still counts as a copy after a crash.

Reporting damage for a log without metadata was rejected by reasoning: it is flagged anyway, and a restored directory must be able to form a cluster.

## Cost

Such a start writes a new `identity`, and leaves one more mark in the runtime directory. A start still deletes the marks of replaced directories beyond the 256 newest.

## Remainders

A developer (a model) reproduced these on simulated disks, in `MarkFailureTest`. Neither has a script for real processes.

- A failed write of `latest-mark-*` at a rejoin was never repeated, so a snapshot from before the wipe passed until the next start. It is now repeated after each fsync. Meanwhile the file is truncated, and a start counts as a copy, as it does after a kill during the file's creation. Both tests failed before this fix, the first attempt. Planted bug: `latest-mark-not-retried`.
- If all files have one id, a new `identity` had the same mark, and the start lowered it. Such a start now raises the number of the empty file `mark-number-N`, which is part of the mark's name, until that name is unused. That took one attempt. Other file systems never get the file. e15b2a44 ignores it, and compares its log with the earlier mark. Planted bug: `equal-file-ids-share-mark`. `startOnAWipedVolumeDoesNotHideARollbackIfFileIdsAreConstant` failed before the fix. Its first version derived the ids from the names, and the rollback was detected.

## Tests

`MarkPreservationTest` crashes a start at each operation of the data volume, in eleven states of the directory and the mark.
It and `IntermediateStartTest.saleSurvivesARollbackAfterAStartWithoutLogSegments` failed before the fix.
Planted bug: `external-mark-lowered`. Script: `rollback/missing_log_erases_mark.py`.
