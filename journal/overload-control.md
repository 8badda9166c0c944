# Overload control

## Problem
Every queue was bounded, and the cluster still collapsed. With the nine replicas confined to 3 cores
and 40,000 to 130,000 operations a second offered, the live view showed 0 answers a second, 74% of all
operations timed out, and load alone caused an election.

The bounds were sizes. 131,072 pending requests are 3 s at 40,000 a second, and far more when the CPU
is short. Behind them the stream's flow control pushed the queue into the client, where requests
waited out most of their 15 s before they were sent. After 1 s each gateway proposed its writes again,
and each repeat of a proxied request became a new request with repeats of its own.

## Method
All nine replicas on 4 cores, after a warm-up on 24; the relay and the generator on other cores.
Unconfined, the cluster carried 300,000 a second and fell behind at 400,000, where the generator was
late as well, so three times that could not be offered.

## Options
| Option | Result |
|---|---|
| Sizes only | The collapse above |
| Refuse while the oldest request is late | Not built. The gate reopens to the full offered rate, so the queue swings to several times the target |
| Deduplicate proposals on the leader | Not built. It costs a hash for every write, to save repeats that a short queue does not make |
| Limit pending requests to the answer rate times a latency target, while requests are late (chosen) | See below |

Four changes went in together, and their separate gains were not measured: the limit; one admission
for each proxied request; the client's refusal to queue for more than 500 ms behind a stream; and its
end of retries after 5 s of continuous refusals. Retries are what carry a client through the backlog
after an election, so they stop only once an overload lasts.

| Offered, a second | Answered, a second |
|---|---|
| 30,000 | 30,100, with the sale's write p99 at 82 ms |
| 70,000 | 38,600 |
| 120,000 for 60 s | 53,500, as the JIT compilers had finished and batches were larger. No election; normal 6 s after the drop |

## The controller made it worse
In the first run with shedding, the controller moved the leader from Tokyo, which had 65% of the
demand, to London. It predicted a gain of 85 ms from measurements that were mostly queueing. It then
avoided Tokyo's replicas as failed, because they had missed heartbeats. It now keeps its plan, and
counts no silence as a failure, while more than 5% of requests are refused.

## Related faults, found by reading
| Fault | Fix |
|---|---|
| A long queue of writes counted as a stalled disk, which would have caused handoffs under load | A stall is 1.5 s without any completion |
| A leader whose change feed hung stopped appending and stayed leader | A full feed backlog without progress counts as a stalled disk |
| One unanswered write pins a session's results, and at 256 MiB live sessions were evicted | The byte limit drops the oldest results and keeps the sessions |
| With fsyncs over about 0.5 s, a candidate replaced each ballot before it could finish | Each failed election adds 0.5 s to the timeout |

## When the limit starts and ends
| Rule | Result |
|---|---|
| Start when one request exceeds the target | On nine separate machines, leader moves delayed a few requests that long and lowered the answer rate. 648 of 53,756 attempts were refused with no overload |
| Start when a request is 2 s old | At three times a simulated link's capacity the queue was by then 6 s long, and 4,742 admitted writes timed out |
| Start when a request is late and the queue exceeds 2 s of the recent peak answer rate (chosen) | No admitted write timed out in that simulation |
| End 2 s after the last late request | The limit itself kept requests on time, so it ended during the overload. Latency swung between 0.7 s and over 2 s every 6 s |
| End 2 s after the last late or refused request (chosen) | Latency stays at about 0.7 s |

At the onset, resends of writes that were only queued stopped all completions for over 1 s in the
simulation. A gateway no longer resends a write while it is still answering only earlier ones.

One leader move in five still refused requests on separate machines. Gateways that waited over 500 ms
for the handoff's target proxied their whole queue to a small peer, and that started its limit. A
gateway now waits up to 1 s for the target, and only its own clients' requests start its limit.

Two of 75 moves still did, each a replica's first takeover: TCP's receive window was small, and a far
gateway's queue passed 2 s of its answer rate, which had decayed during the gap. The window is now
opened beforehand, and no limit starts within 5 s of a change of leader.

## A handoff during overload
At f4251a4, with 160,000 a second offered, the leader handed off from Tokyo to Frankfurt 57 s into the
overload, and came back 15.5 s after the drop. The target is normal latency within 10 s. The earlier
run at 120,000 a second did not show this, but a manual move had held its leader for part of it.

The cause is not established, as a handoff's log line gives no reason. There are two candidates:
- Clients shed requests themselves when a stream is backed up, so the gateways' refusals can fall
  below 5% and the controller resumes on measurements that are mostly queueing.
- A disk thread without CPU time looks like a stalled disk, and the leader then hands off to the
  nearest eligible replica.

The slow return fits the 20 s for which the controller avoids a replica that missed heartbeats.

Both were addressed in the controller, without knowing which occurred. `QueueingOverloadTest` covers each.

| Change | Reason |
|---|---|
| Queueing for 1 s, in the gateways' latencies or in most round trips, counts as overload | The first candidate |
| The overload state passes to the next leader | A handoff reset it, so the new leader counted the old one's silence as a failure |
| An overload cancels a failure that silence caused in the 5 s before | Heartbeats go missing before the first refusal |
| A silent gateway keeps its demand during overload | Otherwise the busiest region vanishes from the cost |
| A move into a dominant region stays possible, ten times slower | The leader's distance can be what causes the queue |

Both candidates were removed on the controller's side, and each handoff now logs its reason.

## Collapse on starved cores
One run each, on the same 4 cores while 12 others were saturated. The middle phase offered 160,000 a second unless stated.

| Code | Answered a second | Elections | Handoffs after the onset | p99 under 600 ms after the drop |
|---|---|---|---|---|
| Leases, before pacing and grants | 19,100 | 0 | 0 | 7 s |
| 9166c5d; it was already overloaded at 20,000 a second, during a planned move | 11,000 | 1 | 1 | Still 5 times its normal latency after 20 s |
| 6f42b82 | 33,200 | 0 | 0 | 12 s |
| The limit kept while the leader is silent; reading after a long iteration bounded to 10 ms | 32,800 | 1 | 2 | 8 s |
| The same, with the protocol thread at nice -10 (145f842; reverted) | 15,800 | 5 | 0 | Not within 25 s |
| 54897e7, 96,000 a second offered | 10,200 | 2 | 3 | 4 s |

The runs are too noisy to rank the last four changes. What they show:
- The optimizing compiler takes 0.5 to 1.6 of the 4 cores throughout. The JVM options are chosen for a core or more for each
  replica, before the processes are confined. Compiling without uncommon traps may add to it; that was not separated.
- The collector began only at 92% of a fixed heap, and its starved worker then needed 4 to 6 s. The protocol thread had
  allocation stalls of 1.3 to 1.4 s, longer than a lease. A fixed heap now keeps a quarter in reserve.
- A stalled gateway reports that it is not ready, so its clients move their whole load to another region. That would flood a
  gateway whose limit has not started, and explain the moves to Frankfurt and London. It is inferred from the code and the logs.
- Each change of proxy sends the whole queue again. There were 270 to 560 in a run.

Not tried: a client that does not leave its region while it is being refused; a retry budget; a minimum time between changes of
proxy; refusing on the client threads before a request is queued.

With the heap's reserve, on an otherwise idle machine, alternating with the commit before leases:

| Code | Answered a second | Elections | p99 under 600 ms after the drop, s | Unknown after the drop |
|---|---|---|---|---|
| 0754d8e | 41,592; 36,664; 37,246 | 0 | 1; 1; 1 | 107; 2,745; 2,861 |
| efd3fa8 | 39,290; 41,336; 47,684 | 0 | 2; 3; 4 | 12,193; 28,531; 24,714 |

The target is met there, but recovery is slower than before. Whether the reserve or the idle machine removed the elections was
not separated.

## After a long outage
With no quorum for 12 s at 40,000 operations a second, nearly all requests of the outage ended as unknown, and
half of those in the first second after the election. The limit restarted from 1,024, as nothing had been answered.
It now starts from the earlier peak rate. In `OverloadTest`, refusals later than 0.3 s after the leader's return fell
from 68 to 0; on real processes, in one run, shedding ended with the second of the election. Holding every request of the outage was not built: the hot
region's 235,000 for each gateway exceed the bound of 131,072.

## The backlog after an outage
In a soak, gateways shed load for up to 5.8 s after a heal and 8.4 s after a restart of all nine. The simulator reproduced that with
8,000 operations a second at a far gateway, a model of the client's retries, and links of 500 KB/s, three times the load.
The table gives the end of the refusals, rounded up to 0.5 s, and the operations that failed although they began after the fault.

| Code | Restart of all nine, the election included | A region isolated for 12 s | No quorum for 12 s |
|---|---|---|---|
| Before | 8.5 s; 36,352 | 2 s; 9,196 | 1.5 s; 7,920 |
| [Fewer resends](resending.md) | 4 s; 0 | 1 s; 6,360 | 1 s; 6,480 |
| And no limit for 2 s after a start or an outage of 3 s (chosen) | 2 s; 0 | 0.5 s; 1,160 | 0.5 s; 2,040 |

The main cause was 23,878 duplicates: the backlog delayed appends, the gateway proxied, and it sent the backlog again. The other
was a limit that rested on the earlier demand, or on nothing after a restart, and not on capacity. The remaining failures precede the
first contact with the leader. Admitting the retries has a price: after the heals, latency was normal after 2 to 2.5 s instead of 1 s.
The client's backoff was left alone, as 2 s without a refusal also restart its retries.

One run on real processes at 40,000 a second, void because the generator was 6 ms late:

| Fault | Writes resumed after its end | Then, until p99 was normal | Unknown afterwards |
|---|---|---|---|
| No quorum for 12 s | 0.8 to 1.3 s | Under 1 s | Under 1% of any second |
| All nine killed | 4.1 to 4.6 s | 2.3 s | Under 1% of any second, the outage included |

## The fall to 32,000 a second
It was not a loss of capacity: the same 4 cores carry over 160,000 a second. Every earlier figure on this page for `overload.yaml` is
therefore probably a congestion collapse of varying depth. The commits between efd3fa8 and the figure of 32,200 were not bisected.
One run each, beside builds on other cores, with a shortened middle phase:

| Code | Offered a second | Answered a second | Changes of route | p99 normal after the drop |
|---|---|---|---|---|
| 4651520 | 160,000 for 35 s | 52,200 | About 240 | Not within 10 s |
| 5fc7b8c, with fewer resends | 160,000 for 35 s | 159,800 | 85 | At once |
| d839ed1 | 400,000 for 20 s | 176,700 | 39 | 1 s |

None had an election. The first run's leader had been in London for much of the warm-up, and its optimizing compilers took 0.9 to 1.5
of the 4 cores for 24 s, against 0.3 to 0.7 in the others. That was not separated from the resends. The second run was still behind for
its first 20 s. Reads are still copied at each change of route.
