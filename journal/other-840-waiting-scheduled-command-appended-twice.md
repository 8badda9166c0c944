# OTHER-840: a waiting opening or expiry was appended several times

**Found by** a model that followed a lead from [OTHER-643](other-643-openings-stop-expiries.md), in the simulator.

**Symptom.** An opening behind 60 orders of events on disk was appended ten times. The nine copies were rejected with `schedule_changed`, and are in the feed. No result was wrong.

**Causes.** The leader's requests for due commands waited behind the same load, and each found the opening. OTHER-643's last fix, which was made at the same time, ended that in this script.
The leader also took a scheduled command for lost after 1 s, although it still waited in the leader's own queue. Such a batch has no gateway, so the queue recognizes no copy. That gave a copy for each second of an overload.

**Fix.** A command that waits in the leader's queues is not overdue. One that went to a lease holder is still proposed again after 1 s. The queues are scanned only when a command is overdue.

An opening that is appended between two waiting requests may still be proposed twice. Seven scripts did not reach that, so it has no guard.

**Test.** `ScheduledSaleTest.openingThatWaitsForRoomInTheLogIsAppendedOnce`.
