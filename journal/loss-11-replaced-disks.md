# LOSS-11: replacing disks as soon as all were ready lost a feed record

**Found by.** The journal knew it as a limit. An independent tester of storage (a model) showed it on real processes.

**Symptom.** Five replicas skipped a sale by an install and refetched slowly. Its four holders were replaced one at a time, each once all were ready.

**Cause.** Readiness ignored the feed, and the fetch took the newest records first however many copies they had.

**Fix.** Records with at most `f` copies are fetched first. A replica that has lost its disk is not ready (`feed_incomplete`) until it has those that a connected peer stores. It votes and answers meanwhile.

**Attempts and alternatives.** Withholding readiness on every replica with such a gap was rejected, because one holder's restart could take six replicas out of a load balancer. A recovery is exempt for the same reason. An unpaced fetch was rejected, because it could fill a link for hours. None of these was built. The first version forgot the wait at a restart, as an independent tester of the fix (a model) suspected. A start now derives it from the stored rejoin position; `FeedHistoryTest.replacedReplicaThatRestartsIsNotReadyWithoutTheLastCopies` failed before that.

**Cost and limits.** A replaced replica can be unready for as long as that fetch takes. An operator who ignores both readiness and `restart_safe` can still destroy every copy.

**Tests.** `FeedHistoryTest.wipingEachReplicaAsSoonAsAllAreReadyLosesNoEntry` and `recordsWithTheFewestCopiesAreFetchedFirst`; planted bug `ready-without-feed-copies`.

**Rerun.** `k8_feed_record_lost.py` waits 90 s for a readiness that its own fault now delays for longer, and was not rerun. Its replacement `replaced_disks_keep_feed.py` ends that fault on a replica that stays unready for 20 s, and passes (one run).
