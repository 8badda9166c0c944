# LOSS-51: a rejoin in a clone made the original's intact directory a copy

**Found by.** An independent tester of the storage fixes (a model), on real processes. It is a regression of 4c003c5b, an attempt at [LOSS-33](loss-33-snapshot-with-earlier-identity.md).

**Symptom.** A clone of a cluster ran on copies of its directories, with the same runtime directory, and a replica rejoined there. At its next start the original counted as a copy, so 7 intact replicas elected no leader. After six such rejoins, a recovery discarded an acknowledged sale that a survivor held.

**Cause.** `LatestRejoinFile` was named after the ids, the formation id and the generation, which a clone shares.

**Fix.** That file is removed.

**Attempts and alternatives.** No repair was tried. A clone and a moved replica both run on a copy under another path and address, so they leave the same records. A periodic rewrite by the original was rejected by reasoning: the original can be stopped while the clone runs.

**Cost.** LOSS-33 is open again for clusters with a formation id. It needs an old directory and the crash of all three holders, and the file had not closed it. LOSS-51 affected intact directories.

**Tests.** Both tests of `ClonedDirectoryTest` failed before the fix. They replace `LatestRejoinTest`, which tested the removed file. The scripts are `rejoin_in_clone_stops_original.py`, `rejoins_in_clone_make_recovery_lose_sale.py` and `restarts_in_clone_make_recovery_lose_sale.py`.
