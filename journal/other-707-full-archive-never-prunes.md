# OTHER-707: an archive on a full volume never prunes

Found by an independent tester of the operator's tools (a model), on real processes. Open, and not attempted.

**Symptom.** A directory archive fills its volume. The operator restarts the writer with a `--keep` that needs under 1 MiB of the 23. It deletes nothing, logs `No space left on device` at each retry, and archives no later write. Nothing that it has stored is lost.

**Cause.** Pruning first writes a segment. That proves that no other writer has taken over, and announces the new start, so that no reader takes the deletions for damage.

**Left to try.** A reserve file that only that segment may use. The segment would also have to leave out the pending records, which can have 8 MiB.

**Test.** `PruningTest.shorterRetentionFreesAFullStore` is expected to fail.
