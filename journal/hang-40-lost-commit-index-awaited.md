# HANG-40: all replicas lag after a lost commit

An independent tester of the rollback fixes (a model) found it on real processes. After LOSS-24, no replica became ready.

They kept the commit index that the lost holder had announced. `TermState` now lowers it to the log of a later term's leader, which changes nothing without a loss.
The test, written with the fix, is `SlowHolderTest.replicasDoNotWaitForACommitIndexThatWasLost`.
