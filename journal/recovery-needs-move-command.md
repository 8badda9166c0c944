# A recovery is refused if the state machine cannot move its commands

## Problem

[A recovery executes the uncertain tail at new indexes](recovery-moves-tail.md), and `StateMachine.moveCommand` returned its argument by default.
A state machine written for 30b2e9ac cannot override it. If it derives ids from `apply`'s index, a purchase in the tail then names no hold, while later commands still run.
The recovered state is no prefix of the acknowledged one. The planted bug `moved-command-keeps-ids` shows that result for the inventory.

## Options

These were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Return the command, as before | Right for most state machines, and silently wrong for the others |
| Discard the tail by default, as 30b2e9ac did | Loses acknowledged writes of every such program, also of one that never reads an index |
| Pass the former indexes to `apply` | An id can name another object than the one that a lost leader acknowledged ([WRONG-2](wrong-2-recovery-commits-deposed-tail.md)) |
| Execute the tail at both indexes on copies, and cut it at the first differing result | Exact, but needs a second state in memory during a disaster, and still loses the tail of a machine that returns ids |
| Refuse until the method exists (chosen) | Costs a rebuild and a restart, and no data |

The refusal applies only if the tail has a command. It stops no program of 30b2e9ac that would otherwise run: an embedded cluster recovers through
`Request.Recover`, which is no stable API and has changed in this release, so such a program is rebuilt anyway.
The dry run calls `moveCommand` for each uncertain command, so an exception from an override is a refusal too, instead of a crash of the winner.

Test: `MovedTailTest.recoveryIsRefusedUntilTheStateMachineOverridesMoveCommand`.
