# OTHER-19: reload applies invalid file

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A running replica applied the addresses in another cluster's file, and dropped out.

**Cause.** The reload read only `replicas`.

**Fix.** It loads the whole file as `serve` does, and requires the same `cluster_id` and `replica_id`.

**Cost.** None.

**Test.** `ServerConfigurationTest.reloadRefusesFileWithWhichThisReplicaCannotRestart`. It was not run without the fix.

**Rerun.** The script passes.
