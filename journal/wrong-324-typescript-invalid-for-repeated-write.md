# WRONG-324: the TypeScript client answered `invalid` for a write that had taken effect

Found by an independent tester who followed the manual (a model).

## Symptom

A program stored a client id, ordered with its own sequence, and repeated the call in a new process after a restore, or with a token of the wrong role. The answer was `invalid`, which means no effect, although the order existed.

## Cause

Only `resendWrite` counted as a resend. But a caller numbers its own writes exactly so that it can repeat them after a crash.

## Fix

Every write with the caller's `client_id` counts as a possible resend, as in the Java client, and the flag is gone. A refusal that did not come from the log is then `unknown`, also for a first attempt, with the refusal in its message.

## Test

"a refusal of a write that the caller has numbered is unknown" in `retries.test.js`.
