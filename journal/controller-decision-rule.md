# The controller's decision rule

The first half is from before leases. "The test bed" describes what changed with them.

## Problem

The leader must reach a sale within 3 s, ignore a 1 s spike, and stop following a 5 s oscillation.
The first two leave a window of about 0.2 s for the delay, so everything else has to be fast.

## Method

The tests' `Simulation`: Poisson arrivals, heartbeats every 100 ms delayed by the links, 2% jitter,
a separate clock for each replica, and state passed by export at each handoff. It does not run the
protocol. Each row changes one thing in the chosen rule, and gives the worst of 9 initial leaders
(seeds 100 to 108) on `paired.yaml`. Times are in seconds from the start of the ramp. "Wrong" counts
sales, out of 27, that ended with the leader outside the sale's region. The spike column totals the
moves in 45 spikes of 40,000 operations a second over a background of 2,000.

| Variant | Tokyo, Frankfurt, Virginia | Wrong | To browse (mean read) | To buy | Oscillation moves | 55/45 moves | Spike moves | Closed loop wrong |
|---|---|---|---|---|---|---|---|---|
| **Chosen** | 2.7, 2.7, 3.1 | 0 | 3.5 (51.1 ms) | 2.5 | 4 | 1 | 0 | 0 |
| No dominant region | 2.7, 2.7, 61.9 | 3 | 3.5 (51.1 ms) | 2.5 | 4 | 1 | 0 | 9 |
| Dominant weight, but no trigger on its writes | 2.7, 2.7, 61.8 | 0 | 3.5 (51.1 ms) | 2.5 | 4 | 1 | 0 | 9 |
| Large gain from 20%, not 25% | 2.6, 2.7, 3.0 | 0 | 3.5 (50.9 ms) | 2.4 | 4 | 2 | 0 | 0 |
| Smoothing of at least 0.2 s, not 0.05 s | 2.8, 2.9, 3.2 | 0 | 3.7 (51.3 ms) | 2.6 | 5 | 1 | 38 | 0 |
| No reversal penalty | 2.7, 2.7, 3.1 | 0 | 3.5 (51.1 ms) | 2.5 | 60 | 1 | 0 | 0 |
| Penalty for departures only | 2.7, 2.7, 3.1 | 0 | 3.5 (51.1 ms) | 2.5 | 14 | 1 | 0 | 0 |
| Delay x 3^k, half-life 120 s | 4.7, 3.3, 3.2 | 0 | 7.8 (59.8 ms) | 6.4 | 4 | 1 | 0 | 0 |
| Delay x 5^(k - 0.7) | 2.9, 2.7, 3.1 | 0 | 4.2 (52.2 ms) | 3.0 | 4 | 1 | 0 | 0 |
| No closed-loop correction | 2.7, 2.7, 3.1 | 0 | 3.5 (51.1 ms) | 2.5 | 4 | 1 | 0 | 13 |

The chosen delay is `min(8 s, 1.25 s x 9^max(0, k - 1))`.

## Findings

- **The plain mean does not take the leader to Virginia.** During its sale the mean is about 109 ms
  from Frankfurt, 95 ms from London and 94 ms from Virginia: a gain of 14%, and a tie with London,
  although the sale's writes take 113, 97 and 77 ms. Hence the dominant region's weight and trigger.
  Squaring the shares was rejected by calculation: it turns a 55/45 swing into a gain of 22%.
- **The first return must be free.** With 3^k, leaving an arbitrary first leader delays the first
  sale, and every second visit of browse-then-buy is late enough to miss its 56 ms target.
- **A decaying penalty restarts the oscillation.** Counting a deferred change that proved
  unnecessary as another reversal keeps the penalty up for exactly as long as the demand oscillates.
- **Smoothing lengthens a spike**, by the time constant times the logarithm of the ratio of the
  rates. At these rates 100 ms already holds enough operations.

## Wrong guesses

- 20% looked safe for a 55/45 swing. From Tokyo toward Europe the gain is 21%, because Frankfurt and
  London commit faster, so a leader that first moved to Tokyo moved again.
- A free score of 0.7 looked sufficient. The warm-up's departure plus one real one delayed the
  second browsing phase to 4.2 s.
- The small-gain timer first ran back whenever the gain was below its threshold. Noise stretched
  60 s to 78 s; it now runs back only on a loss.
- Operations in flight per active client, at one gateway, does not identify closed-loop clients: an
  open-loop gateway 230 ms from the leader with 20% writes also has about 1. All busy gateways must
  agree.

## Cost

Warm, on an AMD EPYC: `choosePlan` takes 8 µs for 9 replicas and 124 µs for 31. `exportState` with a
full history takes 41 µs for 4.8 kB, and 138 µs for 18 kB.

## The test bed

`sunlog controller score`, described in docs/controller.md. Tuning used seeds from 10,001.

| Rule, on seeds 10,001 to 10,600 | Over hindsight, median | Over the best fixed plan, worst | Above 1.1 | Near-ties with 2 or more moves, of 85 | Late shifts |
|---|---|---|---|---|---|
| **`GRADED`** (chosen) | 1.014 | 1.158 | 6 | 0 | 11 of 280 |
| `THRESHOLD`, the rule above | 1.018 | 1.190 | 8 | 0 | 20 of 281 |
| `ACCUMULATED_GAIN` | 1.014 | 1.328 | 7 | 2 | 24 of 284 |

Each step's own effect on `GRADED`:

| Step | Seeds | Worst over fixed | Above 1.1 | Late shifts |
|---|---|---|---|---|
| First run | 70 | 1.191 | 3 | 1 of 34 |
| A failed gateway's missing demand is no evidence; grants count closed-loop clients (together) | 200 | 1.379 | 6 | 2 of 102 |
| A dominant region costs the mean 7% at most, in place of a weight of 4; less smoothing of answers (together) | 200 | 1.138 | 3 | 4 of 95 |
| Missing demand counts from a fifth, not a half | 200 | 1.134 | 3 | 3 of 93 |
| The same rule on more seeds | 600 | 1.171 | 7 | 11 of 280 |
| A plan that gained far less than leaving it counts as a reversal | 600 | 1.158 | 6 | 11 of 280 |

Seeds 1 to 200 were meant for the evaluation, and their first run gave:

| Rule | Over hindsight, median | Worst over fixed | Above 1.1 | Near-ties | Late shifts |
|---|---|---|---|---|---|
| `GRADED` | 1.015 | 1.226 | 4 | 0 of 29 | 3 of 108 |
| `THRESHOLD` | 1.023 | 1.305 | 4 | 0 of 29 | 5 of 107 |
| `ACCUMULATED_GAIN` | 1.015 | 1.112 | 1 | 0 of 29 | 7 of 108 |

Two of `GRADED`'s misses there were oscillations that gain little in one direction and lose much in
the other, and led to the last step, which cured one of them. Those seeds are therefore no longer independent, and the
evaluation in docs/controller.md uses seeds 1,001 to 1,200.

### Findings

- **The weight of 4 was the largest error.** It gave up as much as 30% of the mean for a few
  milliseconds of a sale's writes. With lease reads, Virginia's sale wins on the plain mean anyway.
- **Lease reads broke two things.** At 400,000 operations a second, open-loop clients came to have
  about one operation in flight each, were taken for closed-loop clients, and sent the leader from
  Virginia's sale to Tokyo. The test now predicts the count of active clients within 10%. And next to
  the leader a closed-loop client spends a sixth of its time between requests, which made the
  leader's own region look smaller: up to 11 moves in a 55/45 swing.
- **A longer average alone did not fix the near-tie** at 1,000 operations a second. Its gain of 21%
  is within one standard deviation of the threshold, hence the 40% unless the demand is new.

### Still missed

"Never 10% worse than the best fixed plan" and "every shift within 2 s" both fail in a few percent
of the scenarios. Of those examined, about half have a replica that fails every few seconds. The controller
gives it no grant and no leadership, while the fixed plan uses it and pays nothing for a failed
holder; and its outages move the best plan back and forth. The others are low rates, closed-loop
clients, gains under the floor of 2.5 ms, and the 7% that a dominant region's writes may cost.
