# HANG-56: a rolled-back replica does not vote as one of seven (open)

An independent tester of the rollback repair (a model) found it on real processes. Two replicas were dead, and a third had lost only metadata. The seven elected no leader.

- **Cause:** `RollbackRepair` needs seven reliable peers, and only six run.
- **Attempts:** counting unreliable peers sold a seat twice ([LOSS-31](loss-31-repair-counts-unreliable-peers.md)). Six peers need [a proof that the mark is current](hang-55-hang-56-repair-needs-seven-reliable-peers.md#why-they-are-not-fixed), which was not built.
- **Test:** `RollbackOutageTest.rolledBackReplicaVotesAsOneOfSeven` is expected to fail. Script: `rollback/repaired_replica_needs_eight.py --idle`.
