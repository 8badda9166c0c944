# CRASH-640: the order index kept the ids of too many events

**Found by** an independent tester, a model, with no fault.

**Symptom.** On a heap of 256 MiB, one order in each of 285,000 events with ids of 128 bytes, and further orders in a few, ended the replica at the 524,289th order, and again at each restart. So did 450,000 events that were deleted after their sale.

**Cause.** The index's last 524,288 entries stay in memory with their events' ids, outside the [account](heap-account.md). Encoding them as a run then made about four more copies of the ids.

## Fix
From inventory version 4 on, a run ends early once its distinct ids take a sixteenth of the working set's budget, and a snapshot is then due. The budget is in the log, so all replicas end it at the same entry.
The encoder writes the ids once, into the run's final array, which also helps the full runs of an earlier log. Their bytes are unchanged.

| Option | Why not |
|---|---|
| A fixed limit on the ids | A large cluster that sells from 100,000 events at once would get twelve times the runs, and each search reads all of them |
| Count the ids in the working set | Deleted events would then stop sales, until orders that are rejected had ended the run |
| Count the runs for a rebuild, as before | Short runs would look like an index of deleted orders, and be rebuilt without end. The snapshot now has the number of their missing chunks |

**Cost.** A hash lookup for each order, once the entries in memory could exceed the limit. On a small heap, a buyer's list over very many events reads more runs.

**Test.** `PagedInventoryTest.orderIndexKeepsFewIdsInMemory`. The tester's run with 285,000 events now passes.

**A directory that already ends at each start.** 0.1.0 has the same index, so it may have written one, but that could not be staged. On a heap of 256 MiB it took 240,000 orders in 100 events and one in each of 285,000 events with ids of 128 bytes, twice, and did not stop.
In the opposite order its budget rejected the further orders after 80,000. So whether this release opens such a directory is not shown.
