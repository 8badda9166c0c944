# Scheduled sales

## Problem
A sale was opened by a client's write, and announced by an operator. The goal: the leader opens it at a stated time, from the buyers' region, and no minority of wrong clocks opens it early.

## The clock
Each heartbeat reply carries the replier's wall clock. A replica keeps, for each peer, the reading with the shortest round trip of about the last second, and ages it on the capped clock, which no step advances.

| Option | Correct clocks | Wrong minority | Verdict |
|---|---|---|---|
| The leader's clock | On time | Early by the leader's error | The planted bug `sale-opens-by-leader-clock` |
| Ask a majority at the time | Late by a round trip | Safe | Not built |
| Median of the readings as they arrive | Late by the median one-way delay, about 80 ms from Tokyo (computed) | Safe | The fallback |
| Median of readings plus half the round trip | On time | Early by half of any link asymmetry, even with correct clocks | Not alone |
| Chosen: the own clock, limited to the range between the two medians; the lower one if the own clock leads the upper one by over 20 ms | On time | Safe, unless the leader's error matches an asymmetry | |

The remaining case cannot be observed: a fast own clock with symmetric-looking links gives the same timestamps as correct clocks. Only the fallback excludes it, at the cost of every opening being late.
Readings do not expire, because a leader with `w` = 3 can commit without a majority. An unread clock counts as slow.

Expiries are polled every 50 ms, which would make an opening 25 ms late on average. The state machine publishes its next time, and the leader asks for a flush at it.

## State
The times are part of the event's settings and of its catalog record, so a start builds the timetable without loading an event. The leader's command names the time for which it was proposed, and is rejected unless that
time is still pending. That makes it happen once, and lets an update win a race with it.

An `opens_at` on an open event could close it. That was rejected: consumers of the feed that know only `open_event` and `close_event` would miss the closing. The update is rejected with `event_on_sale`.

## The feed
A new kind of entry would be invisible to existing consumers, so the entry is a `write`. The first version had an empty `client_id`. On real processes the JSON then omitted that field, which the released docs promise,
and the checker could not tell a stale command from a wrongly rejected one. The `client_id` is now `schedule:E`, and the `sequence` is the scheduled time.

## Announcements
The timetable names only the next opening of each region. The controller treats two sales of one region within 5 s as one and keeps the later, so a scheduled sale is passed on 2 s ahead instead of 4 s.
A wrong guess: a test expected the leader 0.5 s before the opening on an idle cluster. Its setup writes made Tokyo the dominant region, for which the controller starts the move only 0.6 s ahead.

## Measurements
Nine processes on 3 shared cores, load average 38 to 49, one machine's clock, nine sales that rotate through three regions, no other load.

| | Frankfurt | Virginia | Tokyo |
|---|---|---|---|
| The leader arrives, ms before `opens_at` | 400 to 446 | 299 to 344 | 361 to 431 |
| The opening's `wall_time_ms`, ms after it | 2 to 5 | 0 to 4 | 1 to 7 |
| First answer with `on_sale` to a polling local reader | 36 to 65 | 155 to 169 | 61 to 88 |

Closings were at -1 to 2 ms; `wall_time_ms` is exact only to 2 ms.

`GET /v1/events/E` as a stale read, median of 100 with a new connection each: 1 section 1.6 ms, or 1.3 ms with `sections=false`; 4,096 sections 7.2 ms, or 1.1 ms.
