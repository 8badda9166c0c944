# WRONG-329: after a point-in-time restore, a consumer exports undone sales

Found by an independent tester of the user's journeys (a model).

**Symptom.** A consumer at index 6 got a plain `log_compacted` after a restore to index 6. As the warehouse guide said, it read the gap from the archive, which also has the undone order 7.

**Cause.** The answer named a lost range only if that contained `from`, and not if it lay between `from` and `next_index`.

**Fix.** `next_lost_index` and the message name the first lost index in the gap. The guide reads the archive only up to it.
The guide also continued from `next_index` after `lost_after`, which skips any entries that have expired since the restore. It now continues after `lost_through`.

## Options

| Option | Result |
|---|---|
| Set `lost_after` for any lost range in the gap | It means that the entry at `from` is lost, and every restore has a lost range. A copy of 0.1.0's checkout would then refund each order that was transferred or removed before a restore |
| End the gap's `next_index` at the lost range | Programs that continue there expect an entry, and would fail a second time |
| Only change the guide: ask the cluster about each archived entry | One request for each entry |
| **A new optional field** | Chosen. Existing answers keep their meaning |

A consumer that follows the former guide must add the step.

**Test.** `GapPageTest`.
