# HANG-415: moves between channels kept a large event's seat stream from loading

Found by an independent tester of the clients (a model).

## Symptom
An operator moved a seat to a channel 10 times a second. The watchers of that event of 100,000 seats, at a replica 148 ms from the leader, got no update and ended with `timeout`. With 99,999 seats they were served.

## Cause
A move made the replica read the event again, only to send a snapshot. An event of 100,000 seats or more was read in two rounds, and a move between them discarded the result.

## Fix
A move changes no state. It is now a change without seats, for which the topic sends a snapshot of its own states.
The entries that still need a read (new sections, large blocks, partial unblocks) get all ranges in one round, from the known seat count and a quarter more.

## Tests
`SeatLoadTest.moveBetweenChannelsSendsASnapshotWithoutARead` and `knownEventIsReadAgainInOneRound`.
