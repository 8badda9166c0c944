# OTHER-33: a small `-Xmx` kept a local cluster from starting

A developer (a model) ran `cluster up` on 32 cores with `SUNLOG_REPLICA_JAVA_OPTIONS=-Xmx1g`. Every replica exited with "A fatal exception has occurred".

**Cause.** On a large machine the default options set a soft maximum heap of 1,344 MiB, and the JVM refuses one above `-Xmx`. The initial heaps of replicas and the relay had the same fault.

**Fix.** `JvmOptions.mergeOptions` omits the default sizes above the user's maximum. It has no cost.

**Test.** `JvmOptionsTest.omitsOnlyTheHeapSizesAboveAnExtraMaximum`. The same command now starts the cluster.
