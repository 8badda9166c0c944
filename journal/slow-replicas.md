# Slow replicas, bursts, and the return to a restarted region

## The problem
Placement used minimum round trips, and stopped under overload. A leader that was starved of CPU or lost packets looked healthy.
One that was delayed by 3 s made its own queueing count as overload, and kept the leadership. A pin gave it back after each election.

## The design
Each heartbeat reports every peer's slowest reply of the last 2 s. The median over the observers is about the 97th percentile of a replica's response time.
Every replica makes the same comparison, in the core, so it needs neither the controller nor inherited state.

| Option | Verdict |
|---|---|
| Put the percentile into the cost model | Not built. A maximum of 20 samples is noisy, and the model does not run when the controller is off or the leader is pinned |
| Compare with a link's earlier round trip | Not built. A gradual change moves the baseline, and a longer route to a whole region would expel the leader from its sale |
| Compare with the replicas of the same region, now | Chosen. Load, the host and the routes affect both |
| A leader that cannot hand off steps down | Not built. It has the longest log and wins again, and it learns of its state last |
| Followers ignore its messages | Chosen. To the protocol it is message loss |

### Thresholds
In the simulator, a lost packet blocks a heartbeat connection for a round trip plus 50 ms. The leader loses 3% (100 seeds), or all links lose a share for 30 minutes (one run each).

| Observers that must agree; evidence | Handoff after: median, worst | Over 5 s | Moves at 0.1%, 0.2%, 0.3% |
|---|---|---|---|
| Half; 2.8 s | 4.6, 9.3 s | 27 | 0, 0, 1 |
| A third; 2.8 s | 3.9, 6.3 s | 5 | 0, 7, 20. At 0.1% followers were marked slow |
| Half; 2.4 s | 4.0, 8.8 s | 16 | 0, 0, 3 |
| Half, then a third while late; 2.5 s | 4.0, 8.2 s | 15 | 0, 0, not run |
| **Half; 2.5 s** | 4.1, 9.0 s | 20 | 0, 0, 5 |

So 3% loss misses the target of 5 s in a fifth of the runs. Ten heartbeats a second carry little evidence; the transport's retransmission counts would carry more.

### What failed first
| Finding | Change | Its own gain, simulated |
|---|---|---|
| Followers waited 2 s for a handoff that was 1.5 s in transit, and then dropped it | No wait if the minimum round trips are far too long | New leader after 3.9 s, not 6.8 s (before the fast election) |
| A second slow replica had the longest log, and outranked the candidates | It is excluded with the leader | With the previous row, 3.5 s sooner |
| Two gateways had 6 s links to a pinned leader | They use a proxy | Every request under 400 ms, not a timeout |
| One slow observer made a partly connected leader look slow | The `f` slowest observers are ignored | No election |
| A restarted replica answered old heartbeats, and was slow for 7 s | Those replies do not count | Not marked |
| With delays in the campaign's liveness check, distant replicas postponed elections beyond 10 s | Without a leader they are excluded, and their round trips lengthen no wait | 1.2 s, not 2.7 s, in the scenario. With a third replica paused too, a split vote made it 4.1 s, not 3.0 s |
| Two candidates with a slow link between them split votes twice | A peer with a far faster detour is excluded as well | 0 of 6,000 seeds with delays fail, not 1 |

## Real processes
Single runs. "Before" is cffc894, or 5cc18df where the release's tools lack the fault. The builds also differ in the data path and, where noted, the fast election.
The 32-core machine had a background load average of 27 to 43, and 0.1 to 1.4% steal time. The 8-core machine was oversubscribed by the nine replicas, with up to 6% steal time.
All runs but the new build's `slow-leader.yaml` are void as latency measurements, so rely on the times of the moves. Latencies are the busiest region's write p99 of each second.

| Fault | Rate, cores | Before | After |
|---|---|---|---|
| Leader stopped for 20 ms in 25 | 40,000, 32 | The cost model moved it after 6.3 s | Handoff after 4.1 s; from 110 ms to 59-80 ms |
| The same, 20 ms in 30 | 40,000, 32 | Not run | 3.8 s; 61-91 ms before the move and 66-92 ms after it |
| Leader stopped for 150 ms each second | 40,000, 32 | No move; about 200 ms | 3.7 s; about 158 ms, where commits through Virginia need 149 ms |
| Leader loses 3% of its packets, pinned | 1,600, 8 | No move; 71-246 ms | 4.6 s; 43-191 ms, against 41-183 ms with the neighbour pinned from the start. 3.2 s in a run at 4,000 |
| 0.1% loss on all links for 5 minutes | 6,000, 8 | Not run | No move |
| Leader delayed by 1 s, three times | 500, 8 | Not replaced in 30 s, pinned or not; 3 to 8 s | Replaced 4.3 s after the first step; with the fast election after 1 s, and a pin did not bring it back |
| Tokyo killed and restarted | 4,000, 8 | Leader back 20.9 s after it was ready | 4.3 s |
| `bursts.yaml` | 2,000, 8 | Tokyo's leader arrived after its sale, Frankfurt's never, and Virginia's left twice | One move for each sale, after 3.1, 3.6 and 6.6 s |
| The same at 0.7 times the length | 40,000, 32 | Not run | After 2.8, 3.6 and 1.7 s. Virginia's first burst was long enough for a move, so the leader left again, and stayed from 6.5 s |
| `surge.yaml`'s first two sales, 15 s each | 600,000, 32 | Moves after 3.4 s, and not during the second sale | After 2.7 and 2.3 s. The machine could not serve this rate with either build |

Packet loss came from a TUN device that delayed and dropped real TCP segments.
Two handoffs happened without a fault, both within Tokyo on the 8-core machine: one while the JVMs were cold, and one when 40,000 a second had collapsed it. The leader's delay was over 200 ms in both.

## Bursts
The rate estimate restarted at each edge of a burst, so the decision timers ran back between bursts, or followed the background.
A longer window would delay every sale. `BurstTracker` instead separates bursts from the background, and averages only the bursts, over whole periods.

| Variant | Cases of `BurstTest` that pass, of the first 23 |
|---|---|
| Neither averaging nor carry-over, as before | 3 |
| Averaging that a successor does not inherit | 10 |
| Averaging, inherited | 23 |

The timers advance only while operations arrive. Without any background, a burst therefore counted for 0.1 s; its operations now carry over for a period.

## Overload, and the return
The tenfold delay of a move into a dominant region is gone: the leader's distance is often the cause of that overload.
A first failure bars a region for 3 s. The time for a replica stays 20 s while its neighbour can lead, as that costs nothing.

| Test bed, seeds 1001 to 1200, all controller changes together | Before | After |
|---|---|---|
| Latency over the best plan at every instant: median, worst | 1.016, 1.311 | 1.015, 1.312 |
| Over the best fixed plan, worst | 1.172 | 1.119 |
| Shifts followed late | 2 of 85 | 1 of 86 |
| Moves | 429 | 434 |

## Peers that are seconds away
At 13980f2, seven seeds in 120,000 resumed no write within 10 s (3416, 11061, 3027445, 3032260, 3068908, 3069681, 3079188). In each, links of the replicas outside
the quorum had been delayed by 2.2 to 5.6 s. With two such replicas, or in a cluster of three, the comparison lacks recent reports, so the delayed
replica kept leading or won the next election. The wait after becoming electable also grew with the longest round trip.

A replica now treats a peer as disconnected once its own round trip to it reaches 2 s, if an election quorum remains, and that wait counts at most 1 s
of round trip. The two changes were tested together.

## Later corrections
| Finding | Change | Its own gain, simulated |
|---|---|---|
| A slow leader stayed while its neighbour counted as slow | It is compared with the nearest peers that are not slow | Seoul leads within 4 s |
| On a busy host several replicas stall at a time, but not the median one | The usual delay is the one that `f + 1` replicas reach | With 1% loss on all links for 3 minutes: no move, not 3 |
| A first burst of over 1.25 s drew the leader, and the background drew it back | It stays while that burst is two thirds of the demand since its start | One move. The test bed's figures are unchanged |
| Repeated faults kept the leader out of Tokyo for 170 s, at 240 ms a write | A whole region is avoided for at most 40 s | A failover of 1 s delays writes as much in total as 16 s in Seoul do, or 2.4 s in Europe, so 160 s were disproportionate |
| An overload after a failover cancelled a region's failure, and its restart counted as a second outage | An outage ends only when a replica is healthy | The leader is back within 6 s; it was not after 14 s |
| A write overtook a relayed handoff entry, and returned to the old leader, in 3 of 30 handoffs | The target keeps it | Under 307 ms, not 487 |

Late responses at two observers now count as evidence, up to a limit. The leader loses 3% (200 seeds), or all links lose a share for 10 minutes (one run each).

| Limit | Handoff after: median, worst | Over 5 s | Moves at 0.1%, 0.2%, 0.3% |
|---|---|---|---|
| 0 | 3.9, 8.0 s | 26 | 0, 0, 1 |
| 1 s | 3.4, 7.0 s | 5 | 0, 1, 1 |
| **1.5 s** | 3.4, 6.6 s | 4 | 0, 1, 1 |
| 2 s | 3.4, 6.0 s | 3 | 0, 1, 2 |

A collapsed host also had a move by the controller between Frankfurt's replicas. A fourfold delay of such moves was rejected, as it also delayed the move from a slow leader.

## The exact rules

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

Heartbeats report each peer's minimum round trip and its slowest reply of the last 2 s. Every replica compares these
every 100 ms. It uses no earlier baseline, so a gradual change counts like a sudden one.

| Term | Definition |
|---|---|
| Delay | What at least half of a replica's peers measure beyond their shortest round trip to its region |
| Late | Its delay exceeds 10 ms plus twice the larger of the median replica's and that of a replica in its region that is not slow. Without such a neighbour, the nearest region with one counts, and the round trip to it is added. Or more than `f` peers wait for it 500 ms longer than twice as long as for the best replica |
| Distant | The second condition holds even for the minimum round trips. Or its round trip to `w` healthy replicas is 500 ms longer than twice the best replica's to `e` |
| Slow | Late for 2.5 s, which one stall does not cause, or distant for 0.6 s. Delays that fewer than half of its peers measure count for up to 1.5 s of that. It ends after 5 s without being late; each recurrence within a minute doubles that, up to 160 s |

| Subject | Rule |
|---|---|
| Backlogs that count | One that every replication quorum includes. Or that of a follower which is in sync, as its replies and its clients' writes then share a queue |
| Replacement | Such a backlog reaches 5 s, or exceeds 2 s for 5 s, a probe has found faster links, and `e` other replicas can elect a leader. The leader hands off, or else steps down and raises its term, so that the followers ignore its queued appends |
| Return | It counts as slow for 40 s, and twice as long after each recurrence, up to 160 s |

A backlog alone does not show whose link is slow, or whether any link carries the load. From 2 s on, the leader therefore
has a follower send up to 2 MiB of padding to each recipient, and times the receipts.

| Backlog | Probe | Faster links are found if | Frequency |
|---|---|---|---|
| Of commits | One follower at a time, the nearest first, sends to the other followers, except those that are catching up | It reaches a replication quorum at 1.5 times the leader's rate. If fewer than `f` followers failed before, they count as slow | `f` + 1 in a row, then one in 10 s |
| Of a follower's replies | That follower sends to the leader and to the leader's `f` nearest peers | The leader's copy takes 200 ms longer than twice a peer's. That peer is the preferred successor | One in 10 s for each follower |

Without fair queueing, a request for a probe waits in the backlog. A leader that counts as slow, and has no round trip under 1 s, therefore needs no probe.
