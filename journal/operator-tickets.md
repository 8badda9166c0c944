# Tickets for operators' changes

## Problem

A gateway repeated an operator's request on each change of route, and the leader executed every copy. On nine
processes of cffc894: cut london-1 from the leader, pin `w` to 5 there (`ok`, through a proxy), pin it to 3 elsewhere,
and heal after 0.9 s. The pin ended at 5. A move to seoul-1 followed by a move to tokyo-1 ended at seoul-1.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Deduplicate by gateway, boot id and request id in the leader's memory | Misses a client's retry at another gateway, and is lost in an election |
| Use client sessions | Gives at most once, but a first copy that arrives late still undoes a later change |
| Compare-and-set on the commit index that the gateway has heard | A distant gateway lags, so the second of two consecutive pins would be refused |
| A ticket from the leader, logged with the change | Costs one more round trip to the leader, and one entry for each move or announcement |

Tickets are ordered by term and log time. Log time alone is not enough: a restart of all replicas sets it back to the last
entry's. The sender subtracts its wait, so a request that sat at an isolated gateway counts as the earlier one. Two
overlapping requests that were submitted within 250 ms of each other may run in either order.

A superseded change is `unknown`, not `invalid`: an announcement acts on the controller when it is appended, and the
history is bounded, so the leader cannot always prove that it had no effect. A refusal in the second step is logged,
because a duplicate could otherwise succeed after the refusal was reported.

## What failed

- The Java client first passed on any answer to `prepare` that had no ticket. Its HTTP reader did not know the field, so a
  change over HTTP was `ok` and did nothing. The reader now knows it, and such an answer is `unknown`.
- The extra entry shifted the scenarios' timing. `BacklogTest` then showed a follower reporting `ready` on the last
  message of a leader that had already restarted; a follower now forgets a leader whose boot id changes.
  `HandoffTest.writeGapAtTargetIsTheRiseInCommitTime` measured a pacing gap of 15.7 ms two seconds before its handoff:
  an append that just missed a commit restarted the announcement interval. A pending commit is now announced at most 8 ms after the last one,
  the documented maximum. With 10 ms the gap was 13.2 ms; timing every announcement from the last one raised the appends in `PacingTest` to 290, above its 280.
