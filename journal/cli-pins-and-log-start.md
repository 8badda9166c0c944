# A pin that clears its setting, and `log --from` reading the oldest entry

An independent tester of the clients (a model) listed both as leads, from reading the code.

## Symptom and cause

`controller pin --leader auto` printed "Pinned.", and `controller exclude ,` printed "Excluded from leading: ,.". Both cleared the setting: the API takes an empty name or `auto` as none, and the commands refused only some of those spellings.

`log --from N` learned the commit index by reading the oldest entry, and so depended on a record that it did not print. That read had no `--event`, so a malformed id went unnoticed if `N` was beyond the log.

## Fix

The commands refuse every list of names that would clear the setting. `log` makes its first read with `--from` and `--event`, and reads the oldest entry only after `log_compacted`, since another replica may have the index.

## Cost

A script that unpinned with `--leader auto` must use `controller unpin --leader`, as the manual says.

## Tests

In `RemoteCommandsTest`, `logReadsNoEntryBeforeFrom` and three cases of `refusesBadArgumentsInOneLine` failed on the old code. An unreadable oldest entry was not reproduced on real processes.
