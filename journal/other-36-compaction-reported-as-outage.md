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

A consumer is told to reload although a replica that stays isolated for longer than the client timeout may have its index.

## Tests

The three cases of `ChangeFeedTest.reportsTheCompactionAlthoughAReplicaIsIsolated` failed on the old code. `compacted_feed_is_reported_as_outage.py` passes.
