# OTHER-37: e15b2a44 calls an upgraded directory malformed (open)

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the cluster version has risen and a sale was announced, e15b2a44 refuses the directory with "malformed frame" instead of "this release is too old". Its `log --backup` calls a feed record malformed. No data changes.

**Cause.** Entries of protocol 3 are written into log segments and backups that keep format version 2.

**Not fixed.** No fix was built yet. A directory could raise the version of `file-ids` before the first such entry. Rewriting `identity` would change the file id by which copies and marks are recognized.

**Test.** `AnnouncementDurabilityTest.directoryWithAnAnnouncementHasAFileOfFormat3` is expected to fail. The script is `upgrade/old_release_reports_malformed_data.py`.
