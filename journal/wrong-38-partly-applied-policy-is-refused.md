# WRONG-38: a partly applied `SetPolicy` was refused

## Found by
An independent tester of the core (a model), by reading.

## Symptom
In the simulator, a change paused the controller and excluded a replica. An election kept only the first entry, and another change pinned the leader to that replica. The resend was `refused`, which means no effect, although the controller stayed paused.

## Cause
The new leader validated the change again, and did not consider its applied entries.

## Fix
Such a change is `superseded`, like a partly applied one with a later conflicting change: the outcome is unknown, and it never runs again.

## Attempts
Completing it was rejected on paper, as the policy would be invalid.

## Cost
None known. Fields still commit separately, as documented.

## Test
`PartialPolicyChangeTest.changeThatHasBecomeInvalidIsSupersededInsteadOfRefused` failed before the fix. There is no script for real processes.
