# WRONG-29: a pin before a rollout's first restart is lost

Open. Found by an independent tester of the fixes of operators' changes (a model). It is the rest of WRONG-24, and e15b2a44 has it too.

A setting is edited in all files, a pin is acknowledged, and the replicas are then restarted. The earlier edit wins.

By reading, `HostReports` has only the values with which the processes started, so the pin names only the old one.
The suggested fix is to report the reloaded file's settings too. None has been tried, and only `tools/reproductions/changes/pin_before_first_restart_is_lost.py` shows it.
