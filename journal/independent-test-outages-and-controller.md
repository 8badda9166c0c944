# Independent test: outages, grants and the controller

An independent tester (a model) wrote this, who had written none of the code or the arguments.

## Campaigns

On 8ca9ec79, 1,500 rollback seeds from 200000001 passed. Of 4,000 standard seeds from 201000001, one failed.

**Seed 201000059: a replica deleted a file of its own state.** It was saving its snapshot of index 1755 while a peer's snapshot of 1789 was installed. Its log had passed 1789 meanwhile, so the install did not replace the state.
The install then queued the deletion of all older snapshots, except the one from which the state was paged. The save ran first, and moved the state to the files of 1755, which the deletion removed.
Cold events could not be loaded, the next snapshot named the missing file, and the next start flagged an intact disk. No acknowledged write was lost, as the peers had them all.

An install now leaves the deletion to the save that is in progress, which ends with one anyway. `PagedInstallTest.outdatedInstallKeepsAnOlderSnapshotThatIsBeingSaved` fails without that.
On 6715c411, with the fix, 1,500 standard seeds from 202000001 and 500 rollback seeds from 203000001 passed.

## Impossibility arguments

These are the arguments of [the last outage rows](last-outage-rows.md).

| Row | Verdict |
|---|---|
| HANG-87 | **Agree.** The second run has two failed replicas, and the only copy is on a replica that replies, so the durability promise covers it. Reopened streams were considered as a further input: the leader's streams to the other six survive its revert if nothing that it sent after the snapshot arrived |
| HANG-56 | **Agree.** The rolled-back replica and the two others are a replication quorum, and nothing that the six have excludes a commit of theirs. The second run is not LOSS-12 as published: its volume has been flagged. So a vote adds a case of loss, and the promise of 10 s, which needs seven replicas with their data, does not force that |
| HANG-55, the last leader among the three | **Agree.** Any automatic progress answers that a sold seat is free in the second run |
| HANG-55, three followers | **Disagree.** Both expected failures roll back three followers, but the second run's test rolls back the leader, so the runs are not equal. Three followers commit alone only because a leader need not count its own fsync. If it had to, a reliable last leader would have every commit, and the six would know of any later term. That was not built, and the row stays open for this case |

The row's sentence on a second restart or an earlier rejoin is a condition of the repair, which needs seven reliable peers anyway. It has no expected failure, and is no longer listed.

HANG-170 and HANG-200 are open, but have no expected failure, because they need a saturated CPU.

## Changed tests

| Test | Verdict |
|---|---|
| The two of HANG-35 | Accepted. Each allows only the forced wait, 16 s for 4 MB at 2 Mbit/s or one round trip of 12 s, before the usual 10 s |
| That of HANG-49 | Accepted. It asserts the wait, and that writes resume within 10 s of the upload's end |
| The three that expect `no_leader` | Accepted. Only the reason changed, and `BacklogTest` also requires an immediate refusal, as a timeout has the same reason |
| The wait for an electable target in `SunlogNodeTest` | Accepted. It is a precondition of the move, and no assertion changed |

## The controller

`sunlog controller score` had regressed. Each cell has the leader moves, the scenarios over 10% above the best fixed plan, and the late shifts, of 200 seeds.

| First seed | 30b2e9ac | `mean`, before | `mean`, after | Default, before | Default, after |
|---|---|---|---|---|---|
| 1001, used for the fixes | 434, 2, 1 | 450, 4, 1 | 443, 3, 1 | 500, 8, 3 | 478, 6, 2 |
| 5001, used for the last fix | 459, 3, 6 | Not run | 470, 3, 6 | Not run | 497, 12, 15 |
| 7001, not used | 443, 0, 10 | 475, 2, 10 | 455, 0, 10 | 480, 5, 14 | 463, 6, 13 |

So the regression is smaller, but not gone. The first five fixes below were measured together; the last changed one move on the first 200 seeds.

| Seed | Cause | Fix |
|---|---|---|
| 1012 | Closed-loop readers beside the leader send so much that they are the main reader of every distant catalog, which so gets no grant. 55 ms, where 30b2e9ac had 38 | A region's reads of an event are weighted by their share of all its reads |
| 1078 | The only replica of a sale's region keeps failing, and no other region could hold its events | The nearest permitted replica holds them |
| 1038 | A spike of 0.4 s meets stale shares, and takes the home of a lone sale's events. A failure in the spike's region then froze that home, and the leader left the sale for 34 s | A home is confirmed by its own age, not by the event's |
| 1192 | The same stale shares add old events to a spike, whose mean age then passes for 1.35 s | The busiest event gives the age |
| 1192, 1045 | At low rates, a spike's shares outlast it, and it counts as a second sale until the delay has passed | No move while a new sale has lost half of its writes |
| 5126 | A spike opens its region's sale, which that region's catalog then keeps above 5%. The lone sale's mean went from 35 to 60 ms for a minute | Such a sale closes below 10% |

What remains:

- **Seed 1026** has a leader whose links become 87 ms slower. The gain of 32% waits for a minute under unchanged demand. The protocol replaces a slow leader itself, which the test bed does not model.
- **Periods without writes** have 5 to 10 more moves. The traces suggest that the leader moves where a third region used to get a grant, which the rule of the main reader forbids on purpose.
- **The default objective gives a lone sale its floor, and the test bed scores that by the mean** (seeds 1058, 1100). Scoring every open sale by its write latency was tried, and removed: on the seeds from 5001 it gave 9 scenarios and 21 late shifts, and it does not score grants during a sale. The reference is unchanged.
- **A catalog with 5 to 10% of the writes stays a sale once it has opened.** It probably explains seeds 5051 and 5160. In the first, a sale with 77% of the clients never gets the leader, for 85 ms instead of 41. The test bed's catalogs have four events, which makes this common there.

## Failures during two sales, on real processes

Nine replicas shared three cores with the load, so both runs were void as latency measurements. They had 1,500 and 1,400 operations a second, and 16 faults. All 690,442 operations were linearizable, and none was unknown.
In the first run the sales were too small to open, so the leader followed the mean. In the second it stayed in Virginia.
The holders were inferred from each region's read latency, and in some faults the region had no grant.

| Fault | Write gap of the affected sale's region, s | Its slowest write to the sale, s |
|---|---|---|
| A witness in another region is paused or killed (4) | At most 0.13 | 0.35 |
| One of the region's replicas is paused or killed (5) | At most 0.56 | 0.99, in the other sale, while the leader was in London |
| The region is killed (2) | 0.28, 0.48 | 0.71 |
| The region is paused (3) | 0.67, 0.78, 0.81 | 1.15 |
| The region is cut off, and its clients still reach it (2) | 0.99, **1.25** | 2.2 |

The last row misses the target of 1 s. Those gateways answer `no_leader` only after a second, and the clients stay until then.

## Not checked

Failover at the full rate, and the two changes to the choice of grants at any rate above 1,500 a second on real processes.

A second reader (a model) compared the converted tests of HANG-56 and HANG-87 with their former versions. Each keeps its set-up, asserts the wait that the argument forces, and then progress within 10 s.
