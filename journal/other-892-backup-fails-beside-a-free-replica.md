# OTHER-892: a backup failed beside a free replica

Found by reading, by an independent tester of the operator's tools (a model), and reproduced with scripted replicas.

**Symptom.** `sunlog backup` failed with `overloaded` if the ready followers were busy, although the leader was free, or another follower had become ready since.

**Cause.** [OTHER-440's fix](other-440-backup-beside-base.md) listed the sources once, and included the leader only if no follower was ready.

**Fix.** After each refusal, `Admin.writeBackup` selects from the replicas that are ready then and that it has not tried, the leader last.

**Cost.** The leader now also sends a backup while all followers send one, which takes some of its bandwidth and memory.

**Tests.** In `BackupFailoverTest`: `leaderSendsTheBackupOnlyIfAllFollowersAreBusy` and `followerThatBecomesReadyDuringARefusalSendsTheBackup`.
