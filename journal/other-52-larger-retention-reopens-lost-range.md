# OTHER-52: a larger retention made a gap of a restore's lost range

**Found by.** An independent tester of the recovery and settings fixes (a model). The fix of OTHER-31 caused it.

**Symptom.** A restored cluster restarts with a longer `log_retention`, and one replica stays down. The feed then misses 1.8e15 entries, reads from old indexes are unknown, and backups fail.

**Cause.** A feed that takes deleted records back removed the whole range from its absent indexes, including those that the restore had lost. They became absent again only when all replicas were connected, or a peer reported them.

**Fix.** `LowerRetainedIndex` names the lost indexes, which stay absent. A range in which no peer stores a record is not requested.

**Cost.** None.

**Test.** `RestoredClusterTest.largerRetentionDoesNotMakeTheLostIndexesAGap` failed before. The planted bug is `larger-retention-reopens-lost-indexes`, and `raised_retention_reopens_lost_range.py` passes.
