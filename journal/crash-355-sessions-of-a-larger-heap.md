# CRASH-355: the kept results of a larger heap

## How it showed
A tester, a model, restarted replicas with heaps that were 16 to 20 times smaller. One ended with `OutOfMemoryError` at every start. In a cluster of nine all started, and each leader in turn died at its first command.

## Cause
A start reads the whole session table, which the former budget had let grow. The first command under the new budget decodes every page to trim it, beside the snapshot's copy.

## Fix
The start counts the table's peak heap while it reads: twice each session's cell and array, and the index. If that does not fit, and the table is over this heap's own budget, it keeps no further bytes,
counts the rest, and refuses with the `-Xmx` that it needs. It has changed no file by then. A start with that heap lowers the budget, after which a much smaller heap fits.
A table within the budget is never refused. A restored page that has only free slots is no longer decoded: a million slots would take 128 MiB of empty cells for good.

After 4.5 million writes under 5 GiB, a start with 256 MiB named 341 MiB, and two starts with 342 MiB each answered a write.

## Why not trim page by page
The trim is a replicated rule, and may run only at the entry that lowers the budget. Before it the replica replays up to 40 MiB of log under the old budget, which can change every session.
Each change copies its session, and storage keeps the restored page until the next snapshot. So the peak of 2.5 times the table precedes the trim, and a cheaper trim would only help if the clients were idle.
Avoiding it needs sessions that are paged from disk, as events are. That was not built, so the move to a much smaller heap takes two restarts.

## Tests
`SessionTableTest.tableOfALargerHeapIsRefusedWithTheHeapThatItNeeds` and `freePagesOfARestoredTableStayEncoded`.
