# HANG-378: 100,000 watchers delay the sale, and overload misses its targets

**Open.** No fix has been attempted. **Found by** the [release's measurements](figures-of-0-1-0.md), and listed by a review (both models).

**Symptom.** With 100,000 watchers the sale had a write p99 of 447 ms and 136,888 unknown outcomes. The run was void: its load generator was 61 ms late. At three times the capacity, [goodput](overload-goodput.md) fell to 63% in one run, against 80%, and recovery took 7 s in another, against 3 s.

**Cause.** Not established: no run was profiled. The watchers share the gateways with the sale, and the 32 cores with the replicas and the load generator.

**Suggested fix.** Profile a valid run on separate machines first. Then try separate gateways for watchers, and one rule for exporting an overload.

**Test.** `PeakLoadTest.test_100_000_watchers_cause_no_unknown_outcome` is expected to fail. It needs a whole machine, and has been run only at 1% of its load, where its assertion holds. The overload's misses were single runs of `tools/overload.sh`, and have no test.
