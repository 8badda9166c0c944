# OTHER-60: the offline commands reported damage for records that a recovery had discarded

**Found by.** An independent tester of the storage fixes (a model), on real processes.

**Symptom.** A survivor's feed was detached, and a recovery discarded its last records. Until its next restart, `sunlog log` and the offline backup exited with 1: "the feed still lacks the indexes 30 to 54". The backup was complete.

**Cause.** The feed keeps skipped indexes in memory, so `absent-indexes` need not list them. The inspection of a detached segment relied on that file alone.

**Fix.** It also removes the indexes that a stored recovery entry skips, as the inspection of other gaps does. It took one attempt.

**Cost.** One more record is read for each gap.

**Tests.** `FeedSkippedIndexesTest.skippedIndexesOfADetachedSegmentAreNoDamage` and `keptIndexesOfADetachedSegmentAreDamage` failed before the fix. The script is `discarded_records_count_as_damage.py`.
