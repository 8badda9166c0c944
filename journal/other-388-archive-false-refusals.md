# OTHER-388: `--verify` and `--to-time` refused what was intact

Found by an independent tester of the public interfaces (a model).

## How it showed

`--verify` beside a pruning writer reported deleted objects as damage. `--to-time` refused the last time that `--list` printed.

## Cause

The verification used the header from its start. The list showed the last entry's time, but the search required the last checkpoint's.

## Fix

`ArchiveVerifier` reads the header again at its end, and drops what that no longer needs. The search accepts every listed time.

## Tests

`PruningTest.verificationReportsDamageButNotWhatWasPrunedMeanwhile`, `TimeSearchTest.listedTimesAreAccepted`. `archive_listed_time_refused.py` passes.

The mock in `archive_verify_beside_prune.py` sent no `ETag`, and delays each read of a segment by 3 s. Since LOSS-310 such an upload is read back, so the script's set-up timed out. With an `ETag`, as S3 sends it, the script passes, and still fails on 0.1.0.
