# LOSS-303: a rollback without a reboot found no watermark

**Found by** a review of the journal, and shown on real processes by an independent tester (both models).

**Symptom.** Both holders of a sale were killed, one was rolled back, and the seat was sold again, in three ways.

| Way | Cause | Fix |
|---|---|---|
| 1,024 newer watermarks on the machine | Each start deleted all but the newest 1,024 | The cleanup is gone. Nothing shows whether a stopped directory will return |
| The start is the upgrade from 30b2e9ac | Its marks were not read | `LegacyMark` reads the mark of a directory whose `identity` has version 3 or less (a first version asked for exactly 3, but that release usually wrote 2). The start that replaces `identity` has recorded the damage before |
| Two logs of cffc894 or e15b2a44 with equal ids, by reasoning | They share one file until they get a random id | The lock and the rule of [LOSS-302](loss-302-clone-replaces-the-watermark.md) |

Evicting by age, or only when the file system is full, has the same fault as the count. Without a cleanup each replica of each log takes 8 KiB until the next reboot, so a container's 64 MiB hold 8,000. A full directory stops the next new replica, and loses nothing.

30b2e9ac's files `latest-*` and `outdated-mark` were not read at first. They made a directory count as a copy after it was replaced by another, or after a mark could not be written.

**Tests.** `RuntimeDirectoryTest.deletesNoWatermark`, which replaces the test of the cleanup; `ReleasedMarkTest`, on a directory and a mark that 30b2e9ac wrote; `WatermarkTest.test_rollback_just_before_the_upgrade` on real processes.

## The other files of 30b2e9ac

A [review](review-of-the-bug-round.md) listed them as a remainder. The case is a directory from before a replacement: it has reached its own mark, and only `latest-*` shows that another has voted since.
Staged on the storage alone, the upgrade accepted it. On three real processes the sale survived all the same, as the peer that had missed it knew of the rejoin. So a loss also needs peers that have not saved that, or a failed write of the mark.

**Fix.** The upgrade's start reports a copy wherever 30b2e9ac did: for `outdated-mark`, a truncated mark, or a `latest-*` of its path or listen address that names another mark.
That start replaces `identity`, after which the evidence no longer applies. So it first deletes `file-ids`, whose absence is the same report until the metadata records it.

| Option | Result |
|---|---|
| Report damage, as for a directory behind its mark | Less code. But one unwritable `/dev/shm` in every container, or two clusters that took turns on one port, would flag all replicas, and need `recover` |
| Read every `latest-*`, to avoid passing the address | The files do not name their replica |
| **Report a copy** | Chosen. It needs a reply from every peer, which the upgrade's restart of all provides |

**Tests.** `ReleasedMarkTest.upgradeReportsACopyAtEveryStartIfTheMarkMayOmitWrites`, and `WatermarkTest.test_upgrade_on_the_directory_from_before_a_replacement`, in which the real release writes the files. Without the fix it fails only for the missing report.
