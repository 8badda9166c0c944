# WRONG-40: the dry run of a recovery named an empty disk as the best survivor

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** Through a gateway that did not reach the intact disks, `sunlog recover` reported that the best log ended at index 0. An operator could then have restored an older backup.

**Cause.** The gateway chose the best replica that it reached, and that one described its own log, although it knew a better one.

**Fix.** A replica that is connected to a more up-to-date log refuses, and names it. Forwarding would not help: the recovery needs that replica to reach the gateway too. A first version of the message advised asking that replica, and the test showed that this fails.

**Cost.** None.

**Test.** `RecoveryTailTest.dryRunDoesNotDescribeAnEmptyDiskIfItsGatewayMissesTheSurvivor` failed before the fix. `dry_run_names_empty_survivor.py --cut` passes.
