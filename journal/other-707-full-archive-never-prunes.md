# OTHER-707: an archive on a full volume never prunes

Found by an independent tester of the operator's tools (a model), on real processes.

**Symptom.** A directory archive fills its volume. The operator restarts the writer with a `--keep` that needs under 1 MiB of the 23. It deletes nothing, logs `No space left on device` at each retry, and archives no later write. Nothing that it has stored is lost.

**Cause.** Pruning first writes a segment. That proves that no other writer has taken over, and announces the new start, so that no reader takes the deletions for damage. It also ran only after a new base, or the writer's first segment.

**Fix.** If that segment fails for lack of space, a read of the archive's end takes the place of the proof. Pruning then deletes the same objects, and announces the new start afterwards.
It also runs while segments or bases fail so. A failed segment shows that the writer has already compared the cluster with the archive.

| Option | Why not |
|---|---|
| A reserve file that only the announcement may use | An archive that is full today has none. The pending segment comes first, as it may exist, and can have 8 MiB. Another program can take the freed space |
| Delete first after any failed write | A bucket that refuses writes would lose objects unannounced for as long. So the store must throw `StoreFullException` |
| Let the retention run on while the store is full | It would need no shorter `--keep`. But the writer reads no feed meanwhile, so it misses a recovery that needs an earlier base, as in [LOSS-309](loss-309-archive-pruning-before-fork.md) |

**Cost.** Between the deletions and the next segment, `--verify` calls the deleted objects missing, and `--list` shows their range. That lasts if the writer is killed then and restarted with a longer `--keep`.
Each retry, up to one a minute, reads the oldest kept base. A full S3 bucket is not recognized. No deletion helps if all objects are within `--keep`, or the archive has one base.

**Tests.** `PruningTest.shorterRetentionFreesAFullStore`, whose store now throws that exception, and the three tests after it.
On real processes, a volume of 24 MiB without a free block fell to 0.9 MiB after a restart with `--keep 8s`. The archive caught up, and `--verify` found no damage.
