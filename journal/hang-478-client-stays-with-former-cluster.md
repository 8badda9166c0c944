# HANG-478: running clients did not follow a return or a rollback

Found by an independent tester (a model), on real processes.

## How it showed

Java and TypeScript clients without a configured id answered `unknown` until their restart, in two cases that 0.1.0's clients survive:

- They followed a restore, and the operator then started the original cluster again.
- The restored cluster, or the TypeScript client's gateway, ran 0.1.0, as after the documented rollback.

## Cause

A client [changed its id](cluster-identity-in-clients.md) only for a status with `restored`. The original cluster is not restored, and 0.1.0 does not have that field.

## Fix

It also returns to the id that it had before its first restore, and takes a `last_index` of 2^38 or more for a restore. Both still need most endpoints.
Following any id that all endpoints report was rejected, because with one endpoint that is WRONG-323.

## Tests

`OtherClusterTest.clientReturnsToItsOriginalClusterAfterARestore` and `indexOfARestoreShowsIt`, and `retries.test.js`.
