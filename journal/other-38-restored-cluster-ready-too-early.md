# OTHER-38: a restored cluster was ready before it took writes

**Found by.** A model, by reading the code. A developer of the restore (a model) showed it in the simulator only.

**Symptom.** Six replicas reported ready while three still fetched the restored state. Every write waited for the seventh voter.

**Cause.** Readiness did not include the cluster's formation.

**Fix.** A replica with only the restored state is ready once it knows that the cluster has formed. Until then its reason is `lagging`, and the diagnosis is `starting`.

**Cost.** A load balancer sends no reads to those replicas during the wait.

**Test.** `RestoredClusterTest.noReplicaIsReadyWhileWritesWaitForAnElectionQuorum` failed before the fix.
