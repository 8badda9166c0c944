# SECURITY-341: the reads of cancelled seat streams filled the heap

Found by an independent stress tester (a model).

## Symptom
One connection with a `read` token opened seat streams for 500 events of 200,000 seats, cancelled them and repeated that. The replica ended with `OutOfMemoryError` after about 10,000 streams, in 17 to 40 s.

## Cause
Each new topic read 100,000 seats, and then 20 further ranges. The seat budget was checked only when all had arrived. A cancellation freed the topic's slot but not its reads, so nothing bounded their number.

## Fix
A topic reserves its seats before each read, and keeps the reservation after a cancellation until that read has ended.
The first read takes the least reservation, 16,384 seats, and asks for the seat count beside it. A larger event then reserves its count, or is refused unread. A cancelled topic starts no further round.

A queue of loads with its own limit was the other option. The seat budget is already the bound that the manual names, and 4,096 events of a reconnecting gateway must all load within 5 s, which a queue would endanger.

The first version failed a stream if the count's read failed. That query needs inventory version 3, so a replica that had just started answered `no_leader`, which `SeatStreamTest` showed once. The count is now only an estimate; without it, the reservation doubles.

## Cost
The first watcher of an event of 20,481 to 99,999 seats waits for one more read. With the budget full, a stream can be refused while a cancelled one's read is still under way.

Streams for 4,096 small events at once had their snapshots from a replica in 0.9 to 1.7 s, against 0.7 to 1.6 s in 0.1.0.
Through a gateway, on four busy cores, they took 3 to 8 s in both versions, which is at the 5 s limit of a load. A new gateway's first such burst mostly ended with `timeout` in 4 of 5 runs, and in 1 of 2 with 0.1.0. Every repetition was served whole, except one with 0.1.0. The cause was not traced.

## Tests
`SeatLoadTest.readsOfCancelledStreamsStayWithinTheSeatBudget` and `eventBeyondTheSeatBudgetIsRefusedBeforeItIsRead`. With the tester's script, a replica of 256 MiB ran through 179,500 streams in 40 s.
