# OTHER-475: the archive's writer waited for ever for a replaced cluster

Found by an independent tester (a model), on real processes.

## How it showed

An unrelated cluster took all endpoints of a running `sunlog backup --follow`. The manual promises exit code 1, but the writer logged "no replica is reachable and ready" without end.

## Cause

Since [WRONG-323](cluster-identity-in-clients.md), its client ignores another cluster, so no stream could report the other id.

## Fix

`SunlogClient.findReplacingClusterId` names an ignored cluster that most endpoints serve. The writer stops if there is one, and no replica of its own is ready. One reused address does not stop it.

## Tests

`OtherHistoryTest.runningWriterStopsIfAnUnrelatedClusterTakesItsEndpoints`.
