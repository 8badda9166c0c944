# Openings: when the leader arrives

## Problem

On `stampede.yaml`, Frankfurt's announced opening follows Tokyo's running sale. The handoff was seen committed 0.11 s before the opening,
and the first second had a p99 of 80 to 230 ms. At Virginia's unannounced step the leader arrived after 1.7 s. In `follow-the-sun.yaml` it
arrived 2.5 to 3.3 s after a ramp began, while 1% of a sale's writes have arrived after 2.7 s. And once, after a failover, the leader went to London for 3.6 s during Tokyo's sale.

## Announced openings

The lead was 0.25 s plus the handoff's way, which covers the new leader's first commit and nothing after it. It now adds that leader's longest
round trip, after which every follower has answered it. From Tokyo to Frankfurt the move starts 0.60 s early instead of 0.36 s, and Tokyo pays for the difference.
A fixed 2 s would cost a 180 s sale more than 1% of its writes, and so its p99.

In the simulator (`SaleHandoffTest`, 3,000 operations a second), the slowest request of the opening takes 24.9 ms against a floor of 21.
On real processes the handoff was seen committed 0.32 and 0.38 s early. Those runs shared three cores, so their latencies say nothing.

## Unannounced openings

For its first second, a step is the same as a spike of 1 s. No rule both arrives within 1 s and ignores that spike, so the rule uses the rate and a memory.

| Rule for a lone new sale | Leader moves in 400 scenarios, `mean` objective | Result |
|---|---|---|
| None | 920 | |
| After 4,000 writes | 946 | A spike of 0.8 s at 5,400 writes a second moved the leader as it ended |
| At 10,000 writes a second, after 0.15 s | 934 | |
| **At 20,000 writes a second, after 0.15 s** | 450 against 444, on 200 other seeds | A step to 150,000 operations a second has the leader after 0.44 to 0.49 s in the simulator |

If such a move loses its gain within 7 s, no opening is followed early for 10 minutes. The first version waited for the leader's return
to decide that. But the leader stays while a first burst is two thirds of the demand, which was 20 s, so every spike moved it twice.

Below that rate, a sale is followed 1.35 s after its events became hot. Before, the 1.25 s began only once the region dominated, in the middle of a ramp.

| `follow-the-sun.yaml`, simulated, from the start of the ramp | Arrival, s |
|---|---|
| Before | 2.5 to 3.0 |
| With the sale objective alone | 2.45 in Tokyo |
| Counting from the sale's opening | 2.25 to 2.4: in a ramp the old region is at first the new events' home |
| **Counting from the events' first writes, with shorter samples** | 1.6 to 1.9 |

At 1.9 s, 0.6% of the sale's writes are slow, so the whole sale's p99 is the settled p99.6. That was not measured at full length.

## The move to London

The report of that run was not kept, so the cause is inferred, and reproduced only in the controller's simulation. When Tokyo's leader dies and the other gateway is saturated, buyers
go to another region's gateways, and count as its demand. The existing guard counted only regions without any healthy replica.

- Forbidding every move for 5 s after an election was rejected: a fault in an unannounced sale's first second would then cost 5 s.
- **Displaced buyers write to the same events, and a new sale does not.** So for 10 s after a failure in a region that has a healthy replica,
  its hot events keep their home, and its lone sale keeps the leader, under both objectives. Buyers that stay elsewhere for longer get the leader.
