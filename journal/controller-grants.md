# Choosing grants, and announced sales

## Problem

`follow-the-sun.yaml` has 400 catalog events in each region, the rarest at 0.5 operations a second,
and its mean latency needs nearly all of them granted within 10 s of a phase's start. At most 256
grants are open, each is revoked as a whole, a new leader has no history, and every call runs on the
protocol thread with up to 100,000 live events.

## Choices

| Question | Chosen | Rejected by reasoning, not built |
|---|---|---|
| When to judge an event | When a report names it, against the costs of the last plan | A scan of all events: 100,000 cache misses a plan |
| Storage | A set-associative table of 131,072 | A hash map, whose resize stalls the thread |
| Grants in the plan's cost | Each gateway's demand divided among 2 classes a region | The grants in force, which would hold the leader in place |
| Batching | Wait until the lost latency exceeds a price that doubles every 24 open grants | A fixed interval, which uses up the grants on a trickle of rare events |
| Evidence | 2 reads | 1 read: a tenth of first reads are foreign, and each wrong event revokes a whole grant |

## Measurements

The share of a region's catalog requests that go to events which it holds, in the controller's
`GrantTest` simulation. Ranges are over 3 seeds.

| Region | 10 s into a sale | 70 s |
|---|---|---|
| The leader's previous region | 93% to 97% | over 99% |
| Regions that were distant before too (Seoul aside, which Tokyo can serve as well) | 97% to 100% | over 99% |

| Change | Before | After |
|---|---|---|
| A dominant region's priority applies only to events that it reads most | 83% of Frankfurt's catalog after 10 s: one foreign write outweighed 24 reads | over 96% |
| The price doubles every 24 grants, not 12 | Seoul 94% | Seoul 94%: a wrong guess at the cause. Tokyo's replicas serve Seoul equally well, and probably held the rest |
| No revocation for small losses in a grant's first 2 s, or on fewer than 8 operations | On real processes, a handoff revoked up to 16 grants in regions that it did not affect | Not counted again on real processes. The simulation's share after 10 s fell by up to a point |

CPU time of one call for 9 replicas, on a busy AMD EPYC, median and p99 in µs:

| Live events | Events in a report | Report | Plan |
|---|---|---|---|
| 2,000 | 400 | 53, 185 | 19, 266 |
| 100,000 | 4,096 | 623, 1,399 | 82, 468 |
| 1,000,000 | 4,096 | 3,140, 6,204 | 126, 875 |

A whole report was too slow, so the `Tuner` passes it on 512 events at a time.

On real processes, `follow-the-sun.yaml` at `--time-scale 0.12`, in one run on a busy machine, had
settled means of 29.7, 24.9 and 33.6 ms, and settled in 1.6 to 1.7 s. A local read took about 3.2 ms
where the model has 1 ms.

`two-sales.yaml` for 27 s, in a run that was void because the generator was 3.4 ms late, moved the
leader to Tokyo after 4.8 s. The settled mean was 53.1 ms, and the median read 3.7 ms in Tokyo and
5.7 ms in Frankfurt.

The model expects about 30% of the distant sale's reads in `two-sales.yaml` to conflict. In two runs,
82% and 83% of all of Frankfurt's reads were regional, so it is pessimistic. It is not yet fitted to
`GatewayLoad.waitingRegionalReadCount`.

## Announcements

| Option | Verdict |
|---|---|
| A log entry with a log time | Not built. Log time loses the length of each election, and snapshots would have to carry it |
| The controller's state, which every replica receives each second, with its age (chosen) | Each replica counts down on its own clock. A restart of all replicas loses it |

Two things follow from the workload, where a sale opens in the instant that the previous one ends.
An early move slows the running sale, so the move starts only one one-way trip and 250 ms ahead. And
during the ramp the previous region sends most of the new sale's requests, which would win it the
grant and detour the sale's writes across an ocean, so nothing is granted until the sale is confirmed.

`announced-sales.yaml` at `--time-scale 0.15`, once for each setting. Both runs were void, with the
generator 2.1 and 2.2 ms late. The p99 of each sale's writes, in ms, for floors of 33, 21 and 77:

| Lead beyond the one-way trip | Whole phase | Settled | Move seen after the opening |
|---|---|---|---|
| 100 ms | 86.7, 51.6, 91.6 | 66.6, 31.6, 89.7 | 0.32 and 0.23 s |
| 250 ms (kept) | 97.5, 76.4, 90.3 | 65.4, 35.0, 86.9 | 0.30 and 0.21 s |

Neither is within 10 ms of the floor. In a phase of 27 s the two handoffs at its ends are about 1% of
the writes, so a run at full length has to decide. Open: 150 ms more lead brought the move only about
30 ms forward. The candidates are the announcement's trip from whichever gateway took it, which the
leader does not subtract, and `Grantor.delaysHandoff`.
