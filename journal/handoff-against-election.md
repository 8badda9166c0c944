# Handoff against election

## Problem
The leader follows each sale across an ocean, at full load, and no request may fail or wait long.

## Options
| Option | Cost of Tokyo to Frankfurt (225 ms round trip) | Source |
|---|---|---|
| Raft's transfer: stop writes, catch the target up, let it call an election | Writes stop everywhere for 387 to 492 ms, and the worst second's p99 is 0.9 to 1.2 s. Our election needs 7 votes, so it would always cross the ocean again | Earlier measurements of etcd, Ratis and SOFAJRaft on this topology; not built here |
| Step down and let a timeout elect | 1.5 to 2.1 s without writes | Our own failovers in `faults-at-peak.yaml` |
| A handoff entry inside the term (chosen) | The longest gap in Frankfurt's acknowledged writes was 42 ms, and the worst second's p99 311 ms | `follow-the-sun.yaml` at `baseline` |

In the same run the new hot region's longest gap was 73 ms for London to Tokyo and 123 ms for
Frankfurt to Virginia. Other regions saw up to 326 ms. That is the step from their old latency to
their new one, not a stall: requests travel behind the handoff entry and none is retried.

## Details that mattered
- **Where the new leader starts.** It pipelines from its commit index, not from the handoff entry.
  A near follower can get its first append before the old leader's last one. Repeating the
  uncommitted tail, a few hundred entries, avoids a rejection and a round trip.
- **Followers switch late.** A follower keeps sending to the old leader until the target's first
  append. Switching on the handoff entry could reach the target before the entry does, and the
  request would then cross the ocean twice. Reasoned, not measured.
- **Read probes are forwarded too.** The target holds one probe for each gateway until its no-op
  commits. One is enough, because a later round serves the earlier reads.
- **No resend on a handoff.** Gateways resend on a new term only, so a move adds no duplicates.
- **An operator's move needs no state on the old leader.** The gateway repeats the request at the
  next leader, which answers "done" if it is the target.

## What it costs
A term can have several leaders, so appends carry a takeover index, and the entry names the
target's boot id. Without the boot id, a target that took over, crashed and lost its no-op would
take over again and write other entries under the same `(term, index)`. The Spin model and a planted
bug both show this.

## A handoff between neighbours
`HandoffTest` showed a gap of 17 ms in a move from tokyo-2 to tokyo-1, whose commit times are equal. The old leader needs the target's
acknowledgements to commit its last entries, and the target stopped sending them when it took over. It now acknowledges those
entries to its predecessor, and the gap is under the test's 12 ms.
