# Overlapping the cache misses of writes

## Problem
At 500,000 operations a second, every replica's execution thread took 0.37 cores: 3.7 µs for each write, and the cluster's largest cost.
The profile was flat, and about half of it was loads that miss every cache.

## Roofline
On the test machine a dependent miss takes 160 to 340 ns, and an independent one 10 to 13 ns.
Java has no prefetch instruction, so a load overlaps only with those within about 190 instructions of it. A loop of loads therefore costs 1.2 ns for each of its instructions.
The sessions and the inventory load a group of 64 commands in short loops, each of which follows one reference.
