# HANG-39: a holder that runs e15b2a44 blocks elections (open)

An independent tester of the rollback fixes (a model) found it on real processes. With one replica down, a restarted voter waited for an unelectable former leader of e15b2a44.

That release neither sends its log without leading nor reports which entries it wrote and left uncommitted.
A timeout would bring LOSS-3 back, so none was built. `SlowHolderTest.restartedVoterDoesNotWaitForAHolderThatCannotSendItsLog` emulates such a holder, and is expected to fail.
