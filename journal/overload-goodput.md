# Goodput at three times the capacity

## Problem
The target is 90% of the capacity for a minute, no election, and normal latency 2 s after the drop. It had not been measured on the batched data path.
All runs had three replicas on an 8-CPU virtual machine, confined after a warm-up, with 80% reads. Each figure is one run, and other
changes raised the capacity meanwhile, so only rows of one table are comparable.

| Each replica's share | Offered a second | Answered | Events |
|---|---|---|---|
| A third of a core | 240,000 for 16 s | 9,000, against 73,000 at the best step | 2 elections; no recovery in 6 s |
| One core for the leader, half for each other | 450,000 for 20 s | 176,000 to 213,000, against 200,000 | Normal after more than 5 s |

An earlier 33% of unknown outcomes at 200,000 writes a second did not recur: three unconfined replicas answered them all for 12 s.
Their leader did report `lagging` twice, which makes clients leave it. That is the likely cause, but it is not established.

## Causes and changes
| Cause | Change |
|---|---|
| The leader's backlog was bounded by 16 MiB, which is seconds of execution. Every replica then counted as lagging, and proxied to another | `ExecutionWindow` bounds it by time |
| With the client loop as the bottleneck, the queue was in the connection, ahead of the credits: 1 MiB for each stream. The gateway never refused | `BacklogWindow` measures it with the probes |
| A standing queue raised the minimum round trip, so another region seemed nearer | It cannot rise during an overload |
| Encoding refusals took 27% of the client loops | They are encoded once, and `RefusalWindow` keeps them near a tenth of the answers |
| A pause of the clients made the credit limit fall from 22,000 to its minimum in 2 s | A low rate counts only while half of the credits are used |
| The HTTP client queued requests until their timeout | The stream's rule of 500 ms applies to it too |
| A saturated replica was silent on one connection for over 500 ms, and clients left its region | One more second at a replica that was just overloaded |
| Two of about ten onsets caused an election within a second. A client loop that is lent to the protocol thread reads a whole burst in one turn | A stream takes no more input after 20 ms of a turn. The cause is inferred: the longest iteration that was timed at an onset took 130 ms |

The gains were not measured apart, except for the client's windows.

## The first backlog window was a loss
It started at a probe delay of 400 ms. A client sends small batches until flow control stops it, so a short queue kept the replica
at its highest cost for each request. Half a core each, on one machine:

| Client | Unknown at 80,000; 100,000; 120,000 a second | Answered in the overload | Seconds with unknown outcomes after it |
|---|---|---|---|
| No window | 0; 0; 0 | 171,000 of 330,000, partly in another region, with a median of 2.5 s | 2 |
| A limit from 400 ms | 10,321; 14,073; 90,223 | 109,000 of 330,000 | 0 |
| **Batches of 10 ms from a delay of 40 ms, and a limit from 1 s** | 0; 0; 0, and 0 at 150,000 | 150,000 of 450,000 | 1 |

Starting the limit only at a probe's response failed in simulation: at three times the capacity each probe takes three times as long as the one before.
Applying the 500 ms rule to HTTP exposed an older fault: a session whose `CreateClient` the client itself refused never asked again.

## Result
`docs/interfaces.md` at 13f822d0 has the three final pairs. None had an election, and unknown outcomes ended within 1 s. The goodput was 112%, 63% and 92% of the
capacity, and latency was normal after 7, 1 and 1 s. So one run met every target, and in the last two the load was at most 2.8 times the capacity.

The final workload has clients only in Tokyo, because with 80%, 10% and 10% in three regions the capacity is ambiguous: in the overload the two small
regions' gateways get, and answer, more than in any step. One full-length run with that mix, before the backlog window's correction, answered 166,000 of 540,000 a second
against 128,000 at the best step. It had no election or handoff, and unknown outcomes ended within 1 s. The write p99 was then 75 to 177 ms.

What remains:
- Clients leave a region's only replica as slow before the first refusal. The steps then probably measure two gateways, while the run with 63%, which had no handoff, probably used one.
  In the other two runs the load moved, and the leader followed it. Whether to export an overload to an idle region needs one rule, not two.
- In the run with 63%, young collections ran for over half of the overload, against a quarter before it. Nothing scheduled in its fourth and fifth second was answered, while the first two seconds' queue drained.
- Nine replicas, and a third of a core on the final code, were not run.
