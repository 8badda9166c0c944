# CRASH-3: large reads at a gateway crash the lease holder

Found by an independent tester of the data path (a model).

## Symptom

8,000 seat map reads with a clock token at one gateway exhausted its neighbour's heap.

## Cause

`ResultSink.isFull` defaulted to false, which the sink of a neighbour's reads inherited.

## Fix

`isFull` has no default. All such sinks share 4 MiB for each flush (`ProtocolSink`), and drop refusals, because the reads' round answers them too.

## Tests

`ProtocolSinkTest` failed on the old code. The planted bug is `regional-answers-unbounded`.

On real processes with leases on, `regional_holder_heap.py` passes.

## Cost

In a burst of large reads, fewer get the latency of a regional read.
