# HANG-57: a last-resort proxy passed only reads and writes

## Found by
An independent tester of the core (a model).

## Symptom
Under the faults of HANG-8, four gateways issued no client id, and served no new feed entry and no operator's request.

## Cause
HANG-8's fix let a gateway choose a voter that is not serving. `ControlRequests` and `CatchUp` still required a serving one.

## Fix
A voter in contact with the leader issues client ids for its peers and forwards their operators' requests, once it has applied an entry of the current term. It is also the last choice as a source for a replica that is cut from the leader.

## Attempts
After that, an operator's change still timed out. The gateway estimated the leader's confirmation of its term from a heartbeat that preceded the fault, took each ticket for delayed, and spent the 5 s on three tickets. The estimate now includes the growth of the proxy's round trip to the leader.

## Cost
A gateway without any heartbeat of the leader can overestimate that growth, and then repeats a delayed ticket only after a longer delay. A change without `prepare` needs about five round trips to the leader within 5 s, which these faults barely allow.

## Test
The three tests `ProxyFallbackTest.lastResortProxy*` failed before the fix.

## Rerun
`last_resort_proxy_issues_no_client_id.py` passes, with gaps of at most 3.5 s.
