# Replicas outside a sale wake less often

**Problem.** At 500,000 operations a second, the seven replicas outside the sale took 0.35 of a core each in their protocol threads and client loops, for 12,500 to 25,000 requests a second.
That is 14 µs of a client loop for a request, against 4.2 at the sale's gateways.

**How it showed.** [The table](time-at-500000-a-second.md) had the same 11 to 12 cores at 100,000, 300,000 and 500,000 a second. So the cost follows the wake-ups, and not the requests.
A protocol thread ran for 220 µs at each wake-up and a client loop for 270, in flat profiles of compiled code (1 to 2% was interpreted or from the first compiler). A thread that has slept finds no warm cache.

## Options
One run at 400,000 a second had three variants on three pairs of replicas, all distant from the leader. Cores of the protocol thread and the client loops, for the grants' holder and for its neighbour:

| Variant | Holder | Neighbour |
|---|---|---|
| Before: the client loops return to their threads once execution leaves the protocol thread | 0.47 | 0.43 |
| They stay lent, and queries run on the execution thread | 0.41 | 0.35 |
| That, and input collects for half of the load interval instead of a fifth | **0.31** | **0.27** |

Both are built, for a *peripheral* replica: one that does not lead, and has under an eighth of the reads and of the writes.
The longer interval is also bounded by the follower's slack, so a follower that decides commits keeps the short one, and so does any replica without a leader.

**The cost.** A distant region's median read, which its grant serves, takes 47 ms instead of 40 at 500,000 a second. The sale's writes are unchanged, at 42.4 against 42.5 ms.
The interval grows from 0.4 to 1 ms at 200,000 a second, and is 0 up to 100,000.

## What failed
| Attempt | Result |
|---|---|
| Lending by the measured load alone | Not run. A sale's gateway at 200,000 a second would be accepted at 90% and returned at 80%, every 2 s |
| An interval of up to 2 ms for gateways with a small share, from 50,000 a second on | Evenly spread traffic at 100,000 a second: 10.6 against 10.1 cores, and median reads 4 ms slower. One pair, whose leaders were in different regions. An iteration takes about 0.25 ms, so an interval of 0.4 ms saves few |

**Tests.** `RequestRatesTest` and `ClientLoopTest.reportsItsLoanToOtherThreads`.
