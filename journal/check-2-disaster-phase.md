# CHECK-2: the campaign's recoveries could hide bugs

Found by a review of the simulator's checks (by a model).

## How it showed

[WRONG-3](wrong-3-recovery-reuses-term.md) passed the campaign.

## Cause

`DisasterPhase` made the monitors forget the terms of wiped disks, accepted up to 90 recoveries, and never let a deposed leader survive.

## Fix

The monitors forget no term. A run fails if it needs more than one recovery plus one for each injected crash, or if a recovery keeps another entry at a committed index.
In a quarter of the disasters the leader is isolated and survives. Confirmations carry a clock.

## Attempts and what remains

The 41 earlier stalls were not traced, as their seeds now run differently. The campaign has no restore.

## Cost

None.

## Tests

The new fault found a mistake in the fix of [WRONG-2](wrong-2-recovery-commits-deposed-tail.md), in 4 of 2,000 seeds. After that, none of the seeds 1 to 4,000 failed in this phase.
