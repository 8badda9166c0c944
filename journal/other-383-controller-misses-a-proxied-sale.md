# OTHER-383: the controller does not see a sale whose replicas proxy

**Open.** No fix has been attempted. **Found by** an independent tester (a model), on nine processes.

**Symptom.** Only the links between the leader in Tokyo and Frankfurt are cut. After 90 s of a lone sale in Frankfurt the leader had not moved, a write took 260 to 390 ms instead of 45, and `controller explain` showed no demand there.
In the test bed's [seed 5051](independent-test-outages-and-controller.md), a sale with 77% of the clients never gets the leader, without any fault.

**Causes.** Demand travels only in a replica's own messages to the leader, and `GatewayMeter` sets a silent replica's rates to zero. In the seed, a catalog with 5 to 10% of the writes probably stays a sale once it has opened.

**Suggested fix.** Let a proxy report the load that it executes under the origin's id.

**Test.** `ProxiedDemandTest.leaderMovesToASaleWhoseReplicasProxy` is expected to fail, and its control without the cuts passes. The seed has no test.
