# One external watermark (LOSS-33, LOSS-35, LOSS-53, HANG-96)

**Problem.** The mark outside the data volume held a byte offset of the log, which means something only within one directory. So it was keyed by the inode
and birth time of `identity`, and two more files, keyed by path and listen address, guessed which directory was the current one. A replica that could not
write it went on, and left `outdated-mark` behind. Five classes of about 930 lines had five open rows, each with a failing test:

| Row | Cause |
|---|---|
| LOSS-33 | Another path and address selected no file |
| LOSS-35, twice | Writes were acknowledged that no mark covered |
| HANG-96 | `outdated-mark` could not be deleted safely |
| LOSS-53 | The inspection guessed from the path whose mark it had found |

## Decision

- The watermark holds the metadata and the last log position. Those compare across directories: a wiped disk that has rejoined has a later rejoin entry
  than every earlier directory. A directory is behind if its position, its term, or the value that peers compare is lower.
- Terms do not order epochs, so a directory of an ancestor or a sibling of the watermark's epoch is behind, and one of a descendant is not.
- Only a voter writes it. That one rule replaces `PromiseDetector`, the retirement of marks, and the replacement of `identity` by a start that must not lower a mark.
- A failed read or write stops the replica, like one of the data directory.
- Two slots replace the second copy within a sector, and hold the whole acknowledged state after a torn write.

## Options

These were judged by reasoning, unless a test is named.

| Option | Result |
|---|---|
| A random token in each directory, with byte offsets | Needs a new token at each doubtful start, which is the old scheme with another key |
| Learners write it too | A start on an old snapshot erases the evidence, and one on a copy makes the intact volume look old (HANG-78). Planted bug `learner-writes-watermark` |
| The log id and the replica id as the key, as first planned | A log id derives from the cluster id unless it is configured, as in every older configuration and embedded program. Two such clusters on one machine would flag each other, and a start that adds a `log_id` would miss the watermark (`rollbackIsDetectedAtTheStartThatAddsALogId`). The key is the cluster id, the random id of the log's root epoch, and the replica id |
| The current epoch in the key | A directory from before a recovery would pass its own old watermark |
| Run as a learner while the watermark fails | Needs a new state in the core, and such a replica counts as failed anyway. A stop is what an operator's monitoring already notices |
| Fall back to the temporary directory if `/dev/shm` is not writable, as before | A later start would read the other directory, and miss the watermark. The choice now depends only on whether `/dev/shm` exists |
| Read the marks of 30b2e9ac at the upgrade | Keeps the inode code for one start. That start now has the evidence of one after a reboot, and all peers check it in a coordinated restart |
| Refuse the start if the file is corrupt | Needs an operator. Reporting damage is as safe, and a rejoin repairs it |
| Ignore a volume snapshot beside its directory in the inspection, as before | That guess was LOSS-53. The message now says how to read an older copy on purpose |

## A fault at integration

The disk counter was built at the same time, and is stored in `periodic-metadata`, outside the log. The watermark recorded it, but the start compared the log's
metadata, so every restart counted as a rollback. The comparison now reads that file too (`ExternalWatermarkTest.lostPeriodicWriteIsARollback`).
Ignoring the counter was rejected: a periodic write stores the witnessed commit position, which is a promise.

## Costs

- A clone of a cluster and a replica that has moved to a copy leave the same records, so ending LOSS-33 brings back the first half of
  [LOSS-51](loss-51-rejoin-in-clone-makes-original-a-copy.md): a clone that shares the runtime directory flags the original. It needs its own.
  The tests that extract one fixture several times needed that too.
- An older file copy on the same machine is now damaged, and no longer only a copy. So it needs a rejoin, where replies from all peers sufficed.
  Two tests of `CopiedDirectoryTest` failed for that reason, and now restore the copy after a reboot, where the inode check is still the only local evidence.
- A full or failed runtime directory stops a replica that used to keep running.
- The logs that cffc894 and e15b2a44 formed have no random id until this release gives them one. Two of those with equal ids share a watermark until then,
  and a snapshot from before that change is compared with the watermark of that time, so only the peers may expose it.
- A stopped replica loses its watermark once 1,024 others have been written on its machine.

`CopyDetector` keeps its inode check, and `RollbackRepair` its conditions: a watermark is still only a lower bound after a run on another machine.

## Review of the replaced tests

A reviewer (a model) compared the four former test classes of the marks with today's, by reading only.

It found LOSS-220 and six gaps.

### LOSS-220: a corrupt slot hid a rollback

The two slots were written in turn, and a reader took an invalid one for a torn write. If the newest slot was corrupt instead, the older one passed for the acknowledged state,
and a rollback of exactly the last write went undetected. 30b2e9ac had detected that, by the second copy within a sector that the slots were thought to replace. That was a wrong guess: the slots covered tearing, and the copy covered corruption.
`rollbackOfTheLastWriteIsDetectedAlthoughOneSlotIsCorrupt` failed for both slots before the fix.

| Option | Result |
|---|---|
| Report damage if either slot is invalid | Safe, but a power loss during a write flags an intact disk if the runtime directory is on a disk. Three such replicas would stop the cluster |
| Two copies in each slot | Four records and another layout, for the same protection |
| Write both slots, each with its fsync | Correct, with a second fsync for each commit if the runtime directory is on a disk |
| **Write one slot, fsync, and write the other** | Chosen. The next write begins with the unsynced slot, so one slot is always durable. It adds one write to memory for each fsync of the log, and the layout is unchanged |

A power loss can lose the unsynced copy. A corrupt slot after that reboot is no worse than LOSS-12, in which a reboot erases the whole watermark.

### The gaps

| Former case | Now |
|---|---|
| `rollbackIsDetectedAfterAStartThatCrashesAtAnyOperation` with `EMPTIED_LOG`, `SNAPSHOT_WITHOUT_METADATA`, `OLDER_SNAPSHOT_WITH_CORRUPT_IDENTITY` | The same kinds in `startThatNeverVotesChangesNoEvidenceWhereverItCrashes` |
| The same with a corrupt mark, and `corruptMarkStaysEvidenceIfItsStartCrashes` | `corruptWatermarkStaysEvidenceWhereverAStartCrashes`, which also failed before the fix |
| The same with an unreadable mark | `unreadableWatermarkRefusesTheStartAndStaysEvidence`. The start ends before it changes anything |
| `inspectionFindsARollbackBesideAnOlderMarkInAnotherRuntimeDirectory` | `inspectionFindsARollbackBesideAnOlderWatermark`, in both orders |
| `tornMarkExposesARollbackAndIsNoEvidenceOtherwise` | `tornSlotExposesARollbackAndIsNoEvidenceOtherwise` tears at every byte. It failed before the fix |
| `reportsLossOfTheLastWriteOnce`, `longerLogWithoutTheLastEntryIsDamaged` with restarts | `lossOfTheLastWriteIsReportedUntilTheRejoin`, and a parameter of `abandonedHistoryWithMoreBytesAndALaterTermAndRejoinIsARollback` |
| `deletesOnlyOldMarksOfAbsentDirectories`, `oldTruncatedMarkExposesARollbackAfterTheCleanup` | Not replaced. A watermark names no directory any more, so the cleanup keeps the newest 1,024. That is the last of the costs above: it takes 1,024 other logs' replicas under one user while this one is stopped, and then equals a reboot |
