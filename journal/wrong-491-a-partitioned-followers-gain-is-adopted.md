# WRONG-491: a fast follower's gain in a partition ends a hold early (open)

**Found by** [an independent tester](independent-test-of-the-protocol-fixes.md) (a model), by reading the fix of [WRONG-400](wrong-400-a-followers-fast-clock-ends-holds.md), and then on five processes with a preloaded clock.

**Symptom.** The log is idle. One follower runs 10% fast and is cut off. When the partition heals, a restarted replica hears that follower, but not the leader. The leader fails, and the restarted replica wins. The fast follower never leads.

| Clock | Partition | `ttl_s` | Free after |
|---|---|---|---|
| 10% fast | 40 s | 75 | 74.7 s |
| 10% fast | 80 s | 115 | 109.7 s |
| Correct | 40 s | 75 | 75.7 s |

**Cause.** `HeartbeatExchange.boundLogTime` takes one follower's log time "as of its last leader's message". That is the follower's own time, not the leader's: only a new entry sets it back. Its replies carry its highest log time, which keeps the whole gain even after the peers have disproved it.

**Options, none built.** A follower could report its corrected time. That leaves the round trip between the leader's first message and the reply that corrects the clock, and the same field bounds `expires_in_s` from above.
Closing both needs a second time in the reply, which comes from the leader, and so a new message.

**Tests.** `LogTimeTest.fastFollowerThatReturnsFromAPartitionShortensNoHold` is expected to fail. `correctFollowerThatReturnsFromAPartitionShortensNoHold` is its control.
