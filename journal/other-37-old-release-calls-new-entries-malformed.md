# OTHER-37: e15b2a44 called an upgraded directory malformed

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the cluster version has risen and a sale was announced, e15b2a44 refuses the directory with "malformed frame" instead of "this release is too old". Its `log --backup` calls a feed record malformed. No data changes.

**Cause.** Entries of protocol 3 are written into log segments and backups that keep format version 2.

**Fix.** Before a replica writes the first such entry, it raises the version in `identity` to 3. It overwrites the file's first 16 bytes in place, so the file id by which marks are named stays.
A backup stores those entries without their new fields, which the feed does not show, so e15b2a44 reads it.

**Alternatives.** Raising the version of `file-ids` was rejected by reading e15b2a44: it scans the log before that file. Backup format 3 was rejected because the `sunlog backup` of e15b2a44 would then write no file.

**Cost.** One more fsync before the first such entry after each start.

**Tests.** `AnnouncementDurabilityTest.directoryWithAnAnnouncementHasAFileOfFormat3` failed before the fix. `BackupFeedTest.announcementIsStoredInTheFormThatThePreviousReleaseReads` covers the backup. The script is `upgrade/old_release_reports_malformed_data.py`.

## A ticket's uncertainty

An independent tester of the recovery and settings fixes (a model) found both messages again. A fix of WRONG-7 had added the ticket's uncertainty to entry kinds 8 and 12, and `requiresProtocol3` tested only the kind.
It now tests that field too, and a backup omits it. `UncertainTicketTest` failed before, and `uncertain_ticket_is_malformed_for_old_release.py` passes.
