# LOSS-302: a clone replaced the original's watermark

**Found by** a review of the journal, and shown on real processes by an independent tester (both models).

**Symptom.** A clone of a cluster shared the runtime directory, and ran on after the original's recovery. A rollback of one of the original's holders then went undetected without a reboot, and a seat was sold twice.

**Cause.** Both wrote one file, and a directory of a later epoch ignores a watermark of an earlier one.

## Options

| Option | Result |
|---|---|
| Only a lock, as first planned | Not enough. While the original is down, which a rollback needs anyway, the clone can restart, rejoin its own cluster and overwrite the file |
| The epoch in the file's name | After two recoveries from one ancestor, the first one's directories would pass their own watermark, which they do not today |
| A file for each start | A voter must delete its predecessors' files, or they flag it for ever, and it cannot tell a predecessor from a stopped clone |
| **A lock, and a rule for what may be replaced** | Chosen |

A voter takes the lock when it first writes the file. It stops instead of writing if the file has a descendant of its epoch, a later rejoin entry, or a write since this start read it.
Every other replacement flags the displaced directory, which costs a rejoin and loses nothing. The lock is a file of its own, because closing any descriptor of a file drops a POSIX lock, and offline commands read the watermark.

Comparing whole marks at the promotion was rejected: a learner's log may be truncated between its start and its promotion, and a false refusal stops a replica.

**Cost.** A clone that shares the runtime directory now stops, with a message that names the setting.

**Tests.** `OfflineWatermarkTest.runningCloneCannotWriteTheWatermark`, and `ExternalWatermarkTest.cloneOfAnEarlierStateDoesNotReplaceTheWatermark` and `cloneThatStartedBeforeTheLastWriteDoesNotReplaceTheWatermark`.
The tester's script needs the clone to become ready, so `WatermarkTest.test_clone_from_before_a_recovery_shares_the_runtime_directory` replaces it. That starts the clone beside the running original and again beside the stopped one, and then makes the same rollback and assertion.

## A start that found no watermark

A [review](review-of-the-watermark-and-restore-fixes.md) read that the check for a write since the start needed the file to exist at the start.
Staged after a reboot, a clone voted, acknowledged an entry and stopped while the original verified. The original then replaced the watermark, and the clone's rollback passed it.

**Fix.** A start remembers that the file was absent or corrupt, and a valid one at its promotion is then a write since the start. Taking the lock at the start was rejected by reasoning: a learner on an old snapshot would lock out the intact directory.

**Test.** `ExternalWatermarkTest.startThatFoundNoWatermarkDoesNotReplaceThatOfAClone`, which found no damage before the fix.

## What remains

If a replica of a copy and the same replica of its original both rejoin, at the same term and index of their two logs, the second replaces the first one's watermark. The marks are then equal, so nothing tells the two directories apart.
A refusal of every unverified replacement by a shorter log would end that. But by reading it also stops a repaired directory whose lost entries were never committed, so it was not built. The rejoin entry's boot id in the mark would tell them apart, and changes the metadata and the heartbeats.
`rejoinAtTheSamePositionDoesNotReplaceTheWatermarkOfAClone` shows the missed rollback, and is expected to fail. A loss also needs LOSS-12's three failures, and was not staged.
