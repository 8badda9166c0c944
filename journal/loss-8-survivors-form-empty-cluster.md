# LOSS-8: survivors without a client's entry formed an empty cluster

Found by an earlier review (by a model), and shown on real processes by an independent tester of storage (a model).

## How it showed

The three holders of a cluster's first sales lost their disks. The six others formed a new cluster without `recover`.

## Cause

A survivor could not tell an interrupted formation, which must repeat by itself, from a formed cluster whose writes it had missed.

## Fix

A replica stores that the cluster has formed once it sees an election quorum of voters, and reports that in its heartbeats once it is durable.
The leader takes the first write only after an election quorum has reported it.

## Attempts and what remains

A log entry for the fact was rejected by reasoning: it needs the new cluster version, and the metadata outlasts a lost snapshot.
If all of the seven or more disks that stored the fact are lost, nothing distinguishes the rest from a new cluster.

## Cost

A new cluster's first write waits for up to two more heartbeats and an fsync. The metadata has one more, trailing byte, which the previous release ignores.

## Tests

Two tests of `FormedClusterTest` failed before the fix. `k4_new_cluster_after_three_lost_disks.py` passes.
