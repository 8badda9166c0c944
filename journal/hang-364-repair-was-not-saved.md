# HANG-364: a repair was saved only after a new entry

## How it showed
Two testers, both models, flipped one bit in a stored event of the only replica that could send a snapshot: the winner of a `recover`, or a leader whose one follower needed a snapshot.
That replica logged `STATE_DAMAGE_REPAIRED` twice a second without end, refused the damaged range to every transfer, and nothing committed.

## Cause
A repair puts the event's bytes into memory, and asks for a snapshot. `Snapshotter` took one only above the latest snapshot's index, and no entry could commit before the transfer.
The same held for damage in the catalog or the sessions. A damaged event that was resident was rewritten only by an eviction, which follows a command or a load.

## Fix
A snapshot that the pager needs replaces the one at the same index. The manifest is published by a rename, so a crash leaves either.
The replaced manifest's files are released at once, because the state has moved to the new ones. A capture rewrites the damaged resident events.

A transfer that is running meanwhile gets blocks with another salt, discards them and starts again. It would have been refused at the damage anyway.

| Option | Why not |
|---|---|
| Verify the whole state before a recovery's snapshot | It covers only the recovery, and reads the whole state |
| Serve the damaged range from memory | A second path for transfers, and a restart would lose the repair |

If the only replica with a version of an event has it damaged, nothing can repair it.

## Tests
`PagedStateTest.repairIsSavedWithoutANewEntry`, which also checks that the snapshots end. The planted bug `repair-waits-for-an-entry` restores the old rule.
