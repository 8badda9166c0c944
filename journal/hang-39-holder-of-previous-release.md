# HANG-39: a holder that runs e15b2a44 blocks elections (open)

An independent tester of the rollback fixes (a model) found it on real processes. With one replica down, a restarted voter waited for an unelectable former leader of e15b2a44.

That release neither sends its log without leading nor reports which entries it wrote and left uncommitted.
A timeout would bring LOSS-3 back, so none was built. `SlowHolderTest.restartedVoterDoesNotWaitForAHolderThatCannotSendItsLog` emulates such a holder, and is expected to fail.

## Why it stays open

The two runs of [HANG-35](hang-35-restarted-voter-waits-for-slow-holder.md#why-the-rest-stays-open) apply to a holder that followed: its tail may be committed, and the restarted voter cannot know.
Protocol 2 has no request for uncommitted entries, so the only way to get them is to elect the holder, which it cannot be. Voting without them loses the sale in the second run. Safety wins.

A holder that wrote the tail itself, and has not restarted, does report its final commit index. The voter could use that if its peers told it who led that term, in which start, and without a handoff.
That was not built: it needs a new message, serves only during an upgrade with a replica down, and leaves the follower's case.

The wait ends when the missing replica returns, when the holder reaches an election quorum, or 2 s after an operator stops the holder.
