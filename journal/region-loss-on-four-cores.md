# The loss of a region on machines of 4 cores

## Questions for separate machines
[The last runs](four-cores-at-the-limit.md) left two questions that one 32-core machine cannot answer. Its relay hides congestion windows, and it cannot give nine replicas 4 or 8 cores each.

1. When the leader's region is silently lost during `stampede.yaml`, why do writes stop for up to 1.4 s, and why do outcomes become unknown?
2. Do nine replicas of 8 cores carry a million operations a second, and if not, what is the highest rate and the limit?

The smallest set-up has a machine for each replica and for each region's load.
