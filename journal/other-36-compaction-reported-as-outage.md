# OTHER-36: one isolated replica turns `log_compacted` into `feed_unavailable`

Found by an independent tester of the clients (a model).

## Symptom

With one of three replicas isolated, `sunlog log --event e` on a restored cluster ended with `feed_unavailable`. A consumer that keeps polling never learned that it must reload.

## Cause

`ChangeFeed` waited without a limit for any replica that answered probes. The regression test showed a second cause: with an unreachable replica, the outage timer expired just before that replica's time to return.

## Fix

A replica that is not ready, while another is, gets the client timeout like an unreachable one. No outage is reported during that wait.
The feed still waits for a ready replica that refuses it, because `log_compacted` would make the consumer skip entries that may exist.

## Cost

A consumer was told to reload although a replica that stayed isolated for longer than the client timeout had its index. The last section corrects that.

## Tests

The three cases of `ChangeFeedTest.reportsTheCompactionAlthoughAReplicaIsIsolated` failed on the old code. `compacted_feed_is_reported_as_outage.py` passes.

## An isolated replica that retains the index

The first fix listed this as its cost. It is the usual case: log time stands still on an isolated replica, so it keeps what its peers expire.
The gateways answer correctly, as `log_compacted` states what their own retention has deleted. The client generalized that to the cluster.

Each status has the feed's first index and the commit index, also in e15b2a44. The client now keeps each replica's last status, and reports `feed_unavailable` while one that has not refused the index has it in that range.
It does not wait for an index with `lost_after`, which a replica of the lost history may still store.
Cost: such a consumer waits for that replica without a limit. The message names the replica, and the index at which the others continue.

Both cases of `ChangeFeedTest.waitsForAnIsolatedReplicaThatRetainsTheIndex` failed before. `retained_index_is_reported_as_compacted.py` passes.

A replica without such a status still gets only the client timeout, as the manual of e15b2a44 says. A silent endpoint looks the same whether or not it has the index, so one rule must serve both.
Waiting for it was rejected by reasoning: with one dead replica, no new client would ever get `log_compacted`, which is this bug's first symptom. `waitsForAHolderThatHasNeverAnsweredTheClient` is expected to fail.

**Ended** by [the retention index](retention-index.md), which replaced this mechanism.
