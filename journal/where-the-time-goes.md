# Where the time goes

## Questions for separate machines
On one 32-core machine, nine replicas share a disk and a scheduler with the load generator and the delay relay. That leaves three questions open:

1. What does each machine do during the main job at full length, and what does a write wait for?
2. Do nine replicas of 4 cores hold `stampede.yaml` through the loss of a region and a power loss? A killed process keeps its page cache, so only a machine's power loss tests the fsyncs.
3. `surge.yaml` at a million operations a second collapsed, and `stampede.yaml` at 500,000 had a p99 of 623 ms. Both runs were void. Is the limit the generator, the relay or a replica's thread?

The smallest set-up that answers them has a machine for each replica and for each region's load process.
