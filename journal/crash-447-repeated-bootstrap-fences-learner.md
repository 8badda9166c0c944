# CRASH-447: a repeated bootstrap stopped a learner as fenced

The campaign found it (profile `outages`, seed 446100670 of 3245bce2), and its script shows it on 0.1.0 too.

A new cluster's first leader fails before seven are voters, and all elect another in a new epoch. The winner's append reaches a voter of the first epoch before its heartbeat does, so that voter briefly reports that it serves, in the old epoch.
A learner that has just entered the new epoch took that for an unrelated running cluster, and stopped. No data existed yet, and a restart ended it.

**Fix.** A disk without data does not stop for a peer of an earlier epoch whose term is the one that began this disk's epoch. That peer has voted for the epoch, and enters it with the next heartbeat. The two still ignore each other until then.

**Test:** `RepeatedBootstrapTest`.
