# WRONG-5: a scoped query misses a global command

Found by an independent tester of the clients (a model).

## Symptom

196 of 200 quorum queries missed an acknowledged command of `GLOBAL_SCOPE`, without a fault.

## Cause

The pending set, the scope locks and the grants treated `GLOBAL_SCOPE` of a command as one more scope.

## Fix

A pending global command conflicts with every query; `PendingSet` decides that, so it holds for any `PendingCommands`. It is applied under all scope locks. The leader revokes all grants before it appends one, and grants nothing for 10 s, so that the command cannot starve. The inventory's records, which affect no read of an event, have a scope of their own.

## Tests

`GlobalCommandTest`; its three cases failed before the fix. The planted bugs are `global-command-without-conflict` and `global-command-under-grant`. No test shows the locks alone.

On real processes, `quorum_read_ignores_global_command.py` passes.

## Cost

A state machine with frequent global commands gets no regional leases. During a rolling upgrade with leases on, a record from a gateway of e15b2a44 ends the grants.
