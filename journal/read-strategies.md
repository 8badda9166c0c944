# The read strategies

## Problem
80 to 99% of operations are reads, and they must be linearizable. With the leader beside a sale,
every other region's reads cross an ocean.

## Options
| Rule | Waits for | Good when |
|---|---|---|
| `leader` | The leader, and 3 replicas in its term | Clients are near the leader. Because elections take 7, three confirmations suffice, and the gateway collects them itself, in parallel with the leader's reply |
| `quorum` | The `r` nearest replicas, and conflicting unapplied entries | Reads are spread over the world and writes are few, so `w = 7` and `r = 3` pays |
| Leases | Clocks | Not built yet |

Both are built, and the controller picks for each gateway. `journal/baseline.md` has the comparison
on `browse-then-buy.yaml`. Settled means while browsing, at `w = 7` with the leader in Virginia,
against the round trip to the third-nearest replica:

| Region | Round trip, ms | Mean read, ms | Share by the quorum rule |
|---|---|---|---|
| Tokyo | 32 | 37.3 | 96% |
| Seoul | 32 | 39.3 | 96% |
| Frankfurt | 20 | 25.2 | 91% |
| London | 20 | 24.2 | 92% |
| Virginia | 76 | 78.1 | 0% |

## Decisions
- **One probe serves both rules.** A reply carries what either needs, and a quorum round also asks
  the leader. A read that conflicts then takes the earlier of the commit and the leader's reply.
- **A late round is not retried.** A later round serves all earlier reads, so one new round to all
  replicas covers any number of late ones, with no timer for each.
- **The conflict index is built on demand**, so leader reads pay nothing for it.

## Wrong guesses
- **"Wait for the last conflicting entry, then answer."** That is sound only if a verdict rests on
  facts that never change, and the inventory has almost none: a pending delete and create changes
  even an event's sections. A read that has waited is now tested again.
- **"The conflict test is cheap enough to leave unbounded."** It takes 75 ns. But in
  `faults-at-resize.yaml` a partition of 12 s left up to 131,072 reads pending at a gateway, over an
  uncommitted backlog. At the heal all their rounds completed at once. Protocol threads were silent
  for over 3 s, connections timed out, and writes resumed only after 9.2 s. No test in simulated
  time could have seen this, since work takes no time there. With a budget of 16,384 tests for each
  flush, the same workload and seed resumed after 2.3 s.
