# When a gateway resends a write

## Problem
A soak put 350,095 duplicates into the log in 10 s, up to 34 of one write ([independent-check.md](independent-check.md)).
The simulator reproduces the effect: eight gateways send 100 writes a second each for 11 s, and every 150 ms a random distant
follower receives no appends for 0.6 to 1.2 s, as on a lossy link. That gives 50 changes of route, like the soak's 45.

## Causes
The guess, a resend of everything at each change of route, was one of four.

1. Each change of route copied every pending write, also the return from a proxy that was still working on them.
2. Each former proxy kept its copies, and proposed them again at its own changes of route and by its own timer.
3. A lagging gateway resent by timer, although it could not have seen an answer.
4. An answer through a proxy counted as proof that all earlier writes, on any route, were lost.

## Options
Duplicates for 8,809 writes, with the most of one write. Each row includes those above it. "Narrow" limits each link to 150 KB/s,
and "frozen" also pauses the leader for 3 s. The last column pauses followers instead of their appends, and has 7,271 writes.

| Rule | Stalls | Narrow | Narrow, frozen | Pauses, narrow, frozen |
|---|---|---|---|---|
| Before | 5,168 (8) | 13,033 (12) | 17,116 (12); 2,175 unknown | 2,721 (4); 77 unknown |
| Order and progress for each route; no timer while out of sync; a write stays with a serving proxy; at most 3 sends by route | 3,066 (3) | 3,492 (4) | 3,611 (4) | 6,014 (6) |
| A write moves only if a link of its route is down | 859 (1) | 870 (1) | 2,308 (4) | 5,706 (6) |
| A proxy has no timer, and repeats when the write's gateway does | 908 (1) | 889 (1) | 1,792 (4) | 5,391 (4) |
| A new route must last 300 ms first; no limit on sends (chosen) | 850 (1) | 876 (1) | 1,270 (2) | 864 (2) |

No write was unknown after the first row. The limit of 3 sends was needed until the last rule (16 copies without it), and then
only made 21 writes time out under flapping cuts. A paused leader's heartbeats stop before its queued appends do, so all gateways
proxied to each other for a moment; the 300 ms outlast that. Routes flap as often as before, at little cost. Hysteresis was not built,
nor deduplication on the leader, which needs a hash for every write.

## The price
A write that is not lost now waits for its own gateway to catch up, for at most the resend interval and 300 ms.

| Write mean / p99, ms | Before | After |
|---|---|---|
| The leader is killed | 346 / 1,640 | 347 / 1,641 |
| Stalls, unlimited bandwidth | 290 / 1,067 | 494 / 2,216 |
| Cuts in place of the stalls, unlimited bandwidth | 315 / 1,335 | 480 / 2,550 |
| Stalls, narrow | 1,758 / 4,571 | 511 / 2,228 |

Copies help only where they are free, and lag usually shows that they are not.

## The exact rules of proxies and resends

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

A gateway that is a learner, lags by more than 500 ms in its log or 2 s in applying it, or has a failed or slow link to the leader proxies
whole batches, one hop, to the nearest peer that has none of these faults. The leader is the last choice,
as its replies queue behind the entries that the gateway has missed. Without such a peer, a gateway that does not reach the leader
takes any voter that does, also for client ids, operators' requests and its catch-up. It prefers another proxy once a request has timed out at its own, or that has only refused batches for 2.5 s.
It returns to such a proxy only for lack of a better one, and makes such a change at most once in 5 s.

A proxy offers a result of 4 MiB or more as a transfer, up to 8 at a time, and the batch does not time out while it arrives.
A replica that installs a snapshot uses a proxy until it keeps up by entries, because a snapshot brings no results.
A proxy sends 8 such results at a time, and answers `overloaded` beyond that.

The lag is measured against the other followers' heartbeats too, since the leader's appends may be in a queue. After any loss of
contact, a replica that has missed commits lags until it has applied them. After a handoff entry
it waits up to 1 s for the target first, and in a new term 500 ms for the winner. If the leader is silent, the peer's last message from it must be
at least 100 ms newer than the gateway's, so a failed leader causes no proxying.

A gateway sends an unanswered batch again after 300 ms plus two round trips to its farthest peer (1 s at most), plus 1 ms for each kB.
Each answer to a batch that it sent earlier on the same route restarts that timeout, until a later one has been answered.
So a queue causes no resend. The leader appends a batch number once, and a proxy admits a batch once.

| Case | Rule |
|---|---|
| No reachable leader | Writes wait, and leave as soon as there is one |
| A new term | Writes leave again at once, when the gateway has voted or knows the leader |
| A full queue of proposals | It frees an eighth of its bytes: resent copies, and then the oldest proposals of the largest shares. Their gateways resend them |
| A new route | Reads follow it at once if only the gateway has tried them, or their route has lost the leader. The first resend of a write stays on its route if that still reaches the leader, as another route makes another entry |
| A proxy, or a snapshot install | The batch gets a new number, since its first entry may already be applied there |
| A proxy's timeout | A batch of writes keeps its age, so the proxy stops resending when the gateway has answered `unknown` |
