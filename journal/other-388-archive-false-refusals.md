# OTHER-388: `--verify` and `--to-time` refused what was intact

Found by an independent tester of the public interfaces (a model).

## How it showed

`--verify` beside a pruning writer reported deleted objects as damage. `--to-time` refused the last time that `--list` printed.

## Cause

The verification used the header from its start. The list showed the last entry's time, but the search required the last checkpoint's.

## Fix

`ArchiveVerifier` reads the header again at its end, and drops what that no longer needs. The search accepts every listed time.

## Tests

`PruningTest.verificationReportsDamageButNotWhatWasPrunedMeanwhile`, `TimeSearchTest.listedTimesAreAccepted`. `archive_verify_beside_prune.py` and `archive_listed_time_refused.py` pass.
