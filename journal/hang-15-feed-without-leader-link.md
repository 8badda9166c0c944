# HANG-15: a replica cut from the leader served no new feed entries

## Found by
An independent tester of limits (a model).

## Symptom
It acknowledged writes by proxy, but each feed read of them was `unknown`.

## Cause
Only the leader started a catch-up.

## Fix
A replica that has not reached its peers' leader for 1 s fetches their committed entries.

## Attempts
Fetching also behind a slow link to the leader was rejected on paper: it would double the bytes on a saturated downlink. Such a replica's feed is as late as its appends.

## Cost
A peer sends the log once more. Two tests had relied on the growing lag: `IncidentReportTest` now blocks the transfer too, and `IncidentDashboardTest` expects the lag to end.

## Test
`CatchUpProgressTest.replicaCutOnlyFromTheLeaderServesTheFeedEntriesOfItsWrites`.

## Rerun
The script passes.
