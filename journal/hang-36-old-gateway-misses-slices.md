# HANG-36: an old gateway never answered a sliced batch

Found by an independent tester of the rolling upgrade (a model).

## How it showed

A burst of 500 orders through a gateway of e15b2a44 took 5 to 10 s under a new leader.

## Cause

The leader sliced every batch above its execution window. The old gateway recognises only parts that were split by scope.

## Fix

The leader slices a batch only if its gateway supports protocol 3.

## Cost and what remains

An old gateway's batch is not bounded by the execution window, as in e15b2a44.

## Tests

`MixedProtocolTest.batchOfProtocol2GatewayIsNotSliced` passes. It was written with the fix, and not run without it. Its replicas run the new code and only report protocol 2.
`tools/reproductions/upgrade/old_gateway_misses_sliced_results.py` passed in one run beside e15b2a44.
