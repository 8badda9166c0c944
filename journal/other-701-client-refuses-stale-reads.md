# OTHER-701: without a leader, the Java client refused its own stale reads

Found by an independent tester of the clients (a model), on real processes. 0.1.0 has the same code.

**Symptom.** Two of three replicas are down. A client with a timeout of 2 s sends 200 orders and 20 stale reads a second, and 178 of 199 reads get `overloaded`. An idle client gets all 199.

**Cause.** The orders time out, so `TimeoutWindow` limits the attempts to 64, and orders that wait for a leader hold all of them. After a moment without a reachable replica, `OutageQueue` also put the reads behind those orders.

**Fix.** A stale read bypasses the windows of a replica that is not ready, and does not wait behind the queue.
Exempting it always, as the replica's admission does, would leave a flood of stale reads at a healthy replica without the client's backlog limit.

**Test.** `RequestIsolationTest.staleReadsAreSentWhileOtherRequestsWaitForALeader`.
