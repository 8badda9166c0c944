# LOSS-10: a returning holder truncates the last copy of a lost sale

An independent tester of storage (a model) showed the first case on real processes, and the tester of the leads (a model) the second. The third was only suspected.

| Case | Cause | Fix |
|---|---|---|
| The holder crashed within 1 s of the commit | Its saved commit index was before the sale, so the sale looked like any uncommitted entry | Clients' entries that a truncation or a snapshot removes first go to a file `discarded-N`, which `sunlog log --data-directory` prints |
| The holder has any damage, such as a missing `identity` | `LocalState` reset the saved commit index | It keeps the part that the stored term boundaries prove for the remaining log |
| The holder returns after more than 16 terms and a compaction | Its peers no longer knew where its term had ended, and a snapshot replaced its log | Before a snapshot, `CommitGuard` asks such a peer for its feed record at the holder's commit index |

A follower cannot know that its last entries were committed, so the first case cannot stop the replica: every failover would.
Keeping the whole commit index after damage was rejected by reasoning, because a damaged log can end in entries that were later replaced.
If the peers' feeds have expired too, the third case does not stop the holder, whose own feed is then past its retention as well.

## Cost

A truncation of clients' entries waits for one more file's fsync. The files take up to 256 MiB; e15b2a44 ignores them.
A replica that has missed all of a peer's stored terms waits one round trip for its catch-up, and at most 3 s.

## Tests

`ReturningHolderTest`. `holderStopsAlsoAfterTwentyTerms` failed before its fix, and the planted bugs `discarded-entries-not-saved` and `damage-resets-commit-index` undo the other two.
The simulator's `ProcessMonitor` now lets a start replay its saved commits after a test has accepted their loss.

Both original scripts passed on real processes, in one run each. They ran without a runtime directory, because the cluster otherwise does not lose the sale.
