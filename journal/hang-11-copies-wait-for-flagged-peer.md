# HANG-11: copied directories and one flagged replica elect no leader

An independent tester of storage (a model) found it on real processes.

All nine directories were moved with `cp -a`, and the last leader's lacked `identity`. No leader was elected in 50 s, and `recover` was refused.

A copy votes only for a log that no peer's exceeds. The flagged replica had one more entry, and could not be elected.

The fetch of [LOSS-3](loss-3-connected-holder.md) fixes it: the copies take that entry from the flagged replica, and elect one of themselves.
Ignoring flagged peers was rejected by reasoning, as one may be a sale's last holder. It has no further cost.

`ConnectedHolderTest.copiedDirectoriesElectLeaderAlthoughFlaggedPeerHasLongestLog` failed before the fix. The original script passed on real processes, in one run.
