# Term leases and regional leases

## Problem
At the tag `baseline` a read in the sale's region waited for the third nearest replica: 36 ms in
Tokyo, 24 in Frankfurt and 81 in Virginia at p99. Every other region's read crossed an ocean to the
leader. The settled mean of all operations was 60, 48 and 91 ms.

## Departures from the first design
| First design | Built | Why |
|---|---|---|
| The holder resends an intent until it applies an entry with that number | The leader appends each grant's numbers in ascending order, and the holder drops all up to the last applied one | A resent copy could be appended after the holder had dropped the intent. For a client's command the session makes that harmless. An expiry has no session: its first copy may find a hold extended and its second find it due. The last number is also in snapshots, so a holder that installs one knows exactly what is still pending |
| The holder drops intents when it applies the revocation or a later term | When the revocation is in its log, or it is in a later term | It answers no read under the grant from then on, and neither event can be undone |
| Neighbours proxy to the holder, which runs a round | The neighbour confirms the grant itself and sends that with the read | One round trip instead of two. Any gateway that is nearer to the holder than to the leader can do it |
| A conflicting read waits or uses another strategy | Every read joins an ordinary round too | No timer, retry or failover code on the regional path, and a dead holder delays no read. Rounds are batched, so the extra read costs one list element |
| One grant for each event | A grant has up to 1,024 scopes, and at most 256 are open | A renewal lists grants, so its size does not depend on the number of events |

Ascending numbers have a cost: an intent that is overtaken is lost, and its gateway resends the
command a second later. A handoff would cause that, as early intents travel through the old leader
and later ones go directly. The holder therefore sends all its pending intents to a new leader first.

A gateway's first attempt goes straight to the holder, and a repeat goes through the leader. Otherwise
a cut between a gateway and a holder that both reach the leader would block those writes for good.

## Wrong at first
- The grant table assumed that it never needs to know of truncations. A follower can truncate back
  into an earlier term and then receive more of that term, with intents of grants that it had
  discarded. It now ignores the rest of that term.

## Result
Three alternating runs each; [comparisons.md](comparisons.md) has every figure. Means are of all operations, settled, in ms.

| Configuration | Tokyo | Frankfurt | Virginia | Worst second's p99 | CPU s per million |
|---|---|---|---|---|---|
| `baseline` | 60.9 | 48.3 | 91.7 | 320 | 238 |
| Term leases, with pacing | 41.4 | 36.7 | 43.4 | 354 | 135 |
| Regional leases as well (the default) | 27.2 | 23.3 | 32.2 | 508 | 152 |

Regional leases are the default: they save 13 ms on the mean of every second, and cost 150 ms on the p99 of a
second at a sale's opening, which an announcement removes. The guess was that the previous hot region is granted
the new sale's events during the ramp. [transitions.md](transitions.md) has the real cause, and its removal.
