# WRONG-7: change undoes later one

**Found by.** Independent testers of operations, consensus and histories (models).

**Symptom.** A change undid one that was submitted 60 ms later, or 1 s later during a leader's pause. After an outage the newest change was `superseded`.

**Cause.** The sender subtracted its real wait, less a fixed 250 ms, from a log time, which omits pauses and outages.

**Fix.** Tickets have the cluster time. The gateway dates a ticket back by its own wait and half the measured round trip, and replaces one that took too long; the Java client repeats a slow `prepare` once. The leader defers the acknowledgement until the ticket is older than the error of any other.

Three cases remain. Overlapping changes that are closer than the error of the measured delay can be reordered. A caller's `ticket_delay_ms` that includes a long delay of the reply dates its change too early. Wrong wall clocks misdate a change that waits through a restart of all.

The deferral and the new message shifted the simulator's schedule, and eight scenario tests failed. Five of them also failed on other seeds without this change. `Scenario.startCluster` now continues when its move is applied, as it did before. Two failures remained, and both were fixed in the system: a grant to a holder that had just begun to drain, and new leaders that stepped down behind their own first appends.

**Cost.** A change is acknowledged no earlier than 100 ms plus half the longest round trip after its submission, at most 350 ms. A ticket's text has 4 more bytes from protocol 3 on.

**Test.** `ChangeOrderTest`, which catches four new planted bugs, `OperatorTranslationTest` and `CallLifecycleTest.ticketThatArrivesLateIsReplaced`. `changesCloserThanTheLinksAsymmetryKeepTheirOrder` is expected to fail.

**Rerun.** All four scripts pass. Two of them pin `lease`, and so ran with `leases=true`.
