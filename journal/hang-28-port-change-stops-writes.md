# HANG-28: port change stops writes

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The documented change of three ports stopped all writes before any restart.

**Cause.** Links closed as soon as the configured address changed, although nothing listened there yet.

**Fix.** A link stays open until the new address answers, and a reconnection tries both. A replica names its former address in its handshakes, so a restarted peer can reach it. Always naming the own address was rejected, because a link could then bypass a configured proxy.

**Cost.** One appended handshake field, which e15b2a44 ignores.

**Test.** `AddressChangeTest`. It was not run without the fix. `IncidentDashboardTest` cut links by means of this bug, and now uses TCP forwarders.

**Rerun.** The script passes; its `--all` was not run. On three replicas, changing all ports and restarting one at a time worked.
