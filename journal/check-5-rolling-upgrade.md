# CHECK-5: no rolling upgrade had run between two builds

An independent tester of the rolling upgrade (a model) ran `tools/reproductions/upgrade/check_rolling_upgrade.py` from e15b2a44 to 8b7b2d41.

| Run | Result |
|---|---|
| 9 replicas, no faults: upgrade, rollback, upgrade, version rise, refusal of the old build, both command lines, backups | Passed; 27,718 writes and 11,288 reads checked |
| 3 replicas, nine kinds of fault | Passed; 46,162 writes and 18,656 reads checked |
| 9 replicas with faults | All became ready after each fault, but no run reached the history check. The tester stopped one, and a false alarm of the script, since corrected, ended another |

Separate scripts showed HANG-36, CRASH-10, OTHER-24 and LOSS-25. The check was not repeated after their fixes.

Not tried: TLS; `restore` or an uninterrupted `recover` in a mixed cluster; rollback of a directory with `detached-feed-*` files;
address changes and rolling edits in a mixed cluster; a stored `lease` pin; high load.
