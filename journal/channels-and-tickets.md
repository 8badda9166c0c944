# Channels, access codes, transfers and check-in

## The problem
A trial of 30b2e9ac as a storefront found three gaps. Anyone could hold a restricted seat by its number. `from_blocked` had no holds and no best available,
and a refund made such a seat public. A transfer by refund and repurchase lost 15 of 30 seats to a polling buyer.

## A channel is an attribute of a seat, not a state
| Option | Result |
|---|---|
| Generalise blocks: a channel's free seat reads as `b` | Rejected by reasoning. A cache that follows 30b2e9ac's docs sets a released seat to `f`, and would be wrong without an error after every release in a channel |
| A new letter | The same, and old parsers do not know it |
| An attribute | Chosen. Release, expiry, refund and exchange need no change, and old caches stay exact |

The cost: `free` in `GetEvent` and the seat stream includes seats that the public cannot buy. `ListChannels` and a range with `channel` give the filtered view, and the stream sends a
snapshot after each move so that a watcher reads the mask again. A stream filtered by channel would need a topic for each channel, and was not built.
Blocks stay a separate mechanism: a seat of a channel can be blocked, and is in its channel again when it is unblocked.

The channel numbers are six bit planes for each word of 64 seats, so a search gets a channel's seats with six operations for each word. The search and its caches moved from `SeatMap` to its
superclass `SeatSearch`, which each channel instantiates on demand; the public search needs no further object. Only the first million seats can be in a channel. That bounds a move, a count and the
copy-on-write array (750 KB); ten million would exceed a snapshot part's 8 MiB.

## Codes and check-ins are in the reservation's record
A code's use is a seat, not an order: otherwise one single-use code could buy up to the buyer limit. Each seat of a hold or order therefore records its code, and the same number has the check-in bit.
A record without either keeps its old bytes; the others have a prefix that starts with 0, which no list of seats does. The use counts are derived in `ReservationTable`, like the seats' owners.
A sale thus never rewrites a page of codes, and a transaction's undo needs no step for them. A separate map by seat was the alternative: it needed its own snapshot part and undo.

Codes are in their event, which keeps every write in one scope. The sketch had `POST /v1/access-codes` for all events; a tour's code is now created for each event, with uses counted for each.
Codes are in the log as given, because the checker and an audit need them. No read of the `read` role shows one.

A channel cannot be deleted, since a later one of the same name would revive its codes. `from_channel` ends a presale.

## Conflicts
A pending `SetChannel` first conflicted with every read of its event. That raised `PendingWritesTest`'s conflict count to 6,337, above its bound of 6,000, and was unnecessary for holds, orders and maps.
A transfer changes no count, yet it conflicts with `GetEvent`: a pending refund of its new order would change the counts without conflicting itself.

## Old readers of the feed
A successful transfer needs `feed_version` 2, because 30b2e9ac's sales export keys tickets by order id. The other operations change no seat's state and no order's seats, and appear in version 1.
That release's `SeatCache` and Java client, against this server:

| Transport | Channel, code, hold, order, check-in, release | Then a transfer |
|---|---|---|
| Stream, unary gRPC | Exact | `feed_version_required` |
| HTTP | `feed_unavailable` after 15 s: its JSON reader refuses an unknown operation | The same |

## Measurements
Three cores of a shared machine with a load average of 40 or more, so the times are upper bounds.

Events without channels, for holds, purchases and releases on 24 events, in ns of CPU time for each write, alternating: before 1,010, 959, 1,076, 1,359; after 1,006, 1,043, 1,148, 1,126.
The difference is within the noise. An empty event's heap rose from 1,363 to 1,387 bytes, by three references. Sharing two empty tables, an unrelated saving, brought it to 1,243. Its snapshot bytes and modelled size are unchanged.

The longest latency of a concurrent small write on one replica, in ms, beside requests on an event of ten million seats with a million codes. Without them it was 8 and 9.

| Request | First run | Second run |
|---|---|---|
| Move a million seats | 14 | 17 |
| Replace 1,000 codes of 64 bytes | 20 | 27 |
| A transaction of 100 orders of 1,000 seats: public; with a code | 28; 26 | 47; 32 |
| 99 transfers of 1,000 seats, undone | 55 | 36 |
| 100 check-ins of 1,000 seats | 27 | 13 |
| 63 holds of 1,000 seats in interleaved channels | 41 | 43 |
| `ListChannels`, 63 channels that alternate seat by seat over a million seats | 75 | 54 |

Between the runs, operations on a whole order stopped searching for each seat, and `ListChannels` began to split a word by its planes instead of looking up each channel. It now takes 24 ms of CPU time at its
first call and 9 ms later; the 54 ms was that first call. A plain loop over the channels was a wrong guess: 52 ms at first and 6 ms later. Counts that are kept up to date would move that worst case into blocks and moves, which are writes.
