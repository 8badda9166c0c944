# HANG-99: an interrupted tail fetch transfers the tail again

An independent tester of the storage fixes (a model) found it on real processes. A restarted voter fetched 4 MiB at 2 Mbit/s, and was paused three times for 1.2 s.
Writes resumed 28 to 34 s after the last pause, although the remainder needed 4 to 9 s.

## Cause

`LogTailExchange` accepted a chunk only under the conditions for starting a fetch: a silent leader and an election quorum of healthy replicas.
One dropped chunk made the rest of the response useless, and the next response was queued behind it.
The holder saw no progress, so `HolderBackoff` ended. Each of its new leaderships made the voter drop chunks again.

## Fix

A blocked voter also accepts a chunk that only extends its log, unless it knows a leader other than the sender. It keeps its pending request meanwhile, and sends no new one.
Such a chunk truncates nothing and raises no acknowledgement. The model's `fetchLog` already allows it at any time. The rules for votes and for truncation are unchanged.

## Rejected by reasoning

A smaller window for a repeated request would bound the useless bytes. With a long round trip that window never grows, so one lost response would cost a round trip for each 32 KiB.

## Limits

A chunk that is dropped for a full backlog, lost with its connection, or received under another leader still makes the rest of its response useless. Those cases were not run.
The wait for one copy of the tail is [HANG-35](hang-35-restarted-voter-waits-for-slow-holder.md).
The tester also saw one run of 100 s without a pause or an answer, at a load average of 128. Its repeated elections fit this cause, but it was not reproduced.

## Cost

None known.

## Tests

`SlowHolderTest.pausedVoterContinuesItsTailFetch` and `tailFetchContinuesWhileTheHolderLeads` count the repeated requests, and both failed before the fix. Planted bug: `interrupted-tail-response-discarded`.
`rollback/pause_repeats_tail_transfer.py` passed 3 of 3 runs, with writes 4 to 5 s after the last pause. `rollback/tail_fetch_silences_holder.py` passed once.
