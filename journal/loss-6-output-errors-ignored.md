# LOSS-6: a command exits with 0 after a failed write of its output

Found by an independent tester of the box office (a model); an independent tester of the clients (a model) found it in the inventory commands.

## Symptom

`sunlog log > FILE` exited with 0 and 201 of 1,000 orders. `log --follow` ignored a closed pipe.

## Cause

`System.out` swallows errors, and picocli's default writer does not ask it for them. No command made an error its exit code.

## Fix

The writer wraps `System.out` directly, and one execution strategy tests it after every command. The message says that a change has taken effect, so that nobody repeats a write.

## Tests

`RemoteCommandsTest.failedWriteToStandardOutputFailsTheCommand`.

On real processes, `log_export_truncated.py` and `log_follow_closed_pipe.py` pass.

## Cost

`sunlog log | head` exits with 1.
