# Regional reads without clocks

## Problem

Leases are off by default, and grants needed them. So with two sales at once (`two-sales.yaml`), Frankfurt's median read
took 234 ms through the leader in Tokyo, although three replicas are within 20 ms. A clock-free read needs `f + 1` replicas, which gives floors of 33 and 21 ms.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who confirms | `f + 1` named witnesses: all confirm, any one releases | Any 3 confirm and 7 release: a revocation then waits for the farthest of 7, and needs an fsync. Not built |
| Leases | A flag of the same grant. A leased grant needs a release, and the holder's or the expiry | Expiry alone, as before: a read that witnesses confirm outlasts it (model switch `EXPIRY_WITHOUT_RELEASE`) |
| Who notices a failure | The witnesses, which release at once | Only the leader: one more round trip to it, 0.2 s. It also misses a cut between two witnesses |
| Witnesses in a region of three | One is in another region | All in the region: reads in 1 ms, but the loss of the region stops that sale's writes until it returns |
| Who gathers confirmations | The holder | The gateway: 1 ms less for a neighbour, and 20 ms for a replica that is no witness, but the holder could not check its streams |
| Which intents a read waits for | Those from before its arrival | All at the last confirmation: the intents of 20 ms more |

## What the first design missed

**A reverted machine.** Releases and intents are in memory. A witness that is reverted to before its release confirms again, and a reverted holder has
lost an intent. The continuity checks expose that only to a peer that heard from the machine after its snapshot, and here two peers suffice to answer a read, for an unbounded time.
The model finds it with three replicas (`REOPENED_STREAM_KEEPS_GRANT`), and `WitnessedReadTest.revertedWitnessCausesNoStaleRead` scripts it.

No connection outlasts a revert, and every confirmation arrives on one of the holder's streams. So the holder reports an id that changes with each reopened stream, and the grant names it.
Releasing only the grants that are known at the reopening is not enough: the holder can receive the entry later. The price is that any reconnection to a holder replaces its grants.
The rule assumes that the witness's data stream existed before the revert. One that opens for the first time is covered only by the continuity checks.

**Writes that a failed holder has lost.** They waited for their gateway's resend timeout: the slowest took 1,379 ms after a silent failure, and 1,101 ms after the loss of the region.
The sender now keeps them for 1 s, and passes them to the leader when it loses contact: 758 and 569 ms (another seed).

**Events that are browsed before their sale.** With no writes to weigh, an event went to whichever distant region gained most, even with 5% of its reads. The sale's first writes would then cross an ocean twice.
Now only the region with the most reads can hold it, and a due announcement ends the other regions' grants of events that its region reads.

**The cost of many small grants.** A region holds dozens, and a batch paid one conflict test, one message and one reply for each that it touched. The holder's intents now share one sequence of ids, so a batch pays once.
An intent that is lost delays the removal of later ones until it is sent again, which only adds false conflicts.

**A wrong guess.** One catalog was 80% granted 10 s into a sale. Granting an ended grant's scopes again without the usual wait changed nothing. The cause was a queued event whose loss rate
had been estimated once, from its first report; it is now updated with each report.

## Gain of the mechanism alone

Simulated time, with the real controller and `scenario.SaleLoad` at 1,500 operations a second, `regional_leases` off → on. Each cell is the worst of three seeds.
The simulator has no entrance pacing, and at this rate few reads conflict. g1 to g4 are generated: 4 to 6 regions at random points, with 1 to 3 replicas each.

| Layout | Two sales: mean, ms | Median read of the sale without the leader | Other regions' mean write | Messages for each operation | Lone sales: mean of each, ms |
|---|---|---|---|---|---|
| paired | 121 → 55 | 233 → 21.1 | 171 → 191 | 6.1 → 7.6 | 59, 48, 92 → 48, 37, 82 |
| spread | 120 → 101 | 160 → 95 | 180 → 202 | 8.8 → 10.1 | 85, 109, 82 → 81, 102, 78 |
| triples | 102 → 58 | 233 → 94 | 139 → 159 | 6.0 → 7.4 | 33, 97, 28 → 24, 91, 21 |
| g1 | 106 → 106 | 171 → 171 | 69 → 69 | 6.2 → 6.4 | 156, 36, 25 → 156, 36, 22 |
| g2 | 47 → 47 | 89 → 89 | 37 → 37 | 6.6 → 6.6 | 29, 21, 61 → 29, 15, 61 |
| g3 | 76 → 64 | 121 → 76 | 129 → 145 | 6.3 → 7.5 | 49, 94, 95 → 48, 86, 87 |
| g4 | 53 → 51 | 106 → 106 | 112 → 114 | 6.5 → 6.6 | 23, 103, 43 → 21, 100, 41 |

Tokyo's median read on paired is 32.7 ms either way. In all 63 lone sales, the home writes' p99 rose by at most 0.3 ms. With two sales on paired, Frankfurt's rose by up to 1.7 ms, for the hop to the holder.
Lone sales send up to 8% more messages. On triples, Frankfurt's witnesses are London and Virginia.

## Failures during two sales

The longest time without an acknowledged home write of the granted sale, and its slowest write, in ms. One seed at 800 operations a second, where gaps of 160 ms occur without a fault.

| Layout | Holder killed | Holder silent | Its region killed | Its region silent | Another witness silent |
|---|---|---|---|---|---|
| paired | 162; 269 | 539; 758 | 310; 569 | 696; 634 | 162; 269 |
| spread | 158; 306 | 592; 878 | 295; 627 | 728; 658 | 160; 308 |
| triples | 275; 235 | 650; 592 | 275; 235 | 650; 592 | 159; 236 |
| g3 | 103; 160 | 631; 684 | 329; 658 | 676; 662 | 97; 160 |

While all three witnesses are down, the writes to their events wait, where they used to continue. Only 6 replicas remain then, so no promise covers it.

## Checks

`models/grants.pml` treats a write as visible once it is appended, which made it unnecessary to model commits, quorum changes and quorum reads beside grants. A first version with every interleaving exceeded 8 GiB;
leaving out the steps that can only prevent an answer brought the largest case to 12 million states.

3,000 new seeds of each of the standard and the rollback profile passed. Two other seeds failed through a fault of the monitor: a leader can confirm a grant before any output shows its entry.

## Real processes

Only three cores of a saturated machine were available, so every run was void as a latency measurement, and none had the main job's rate.

| Run | Result |
|---|---|
| Two sales at 500 a second | Median reads of 37 ms in Tokyo, whose path is unchanged, and 27 ms in Frankfurt. 90% of Frankfurt's reads were regional |
| At 800 a second: a paused witness, a paused holder, the holder's region killed | Write outages of 0.76, 0.47 and 0.32 s. Linearizable, with no unknown outcome |
| CPU time with one distant region at 2,000 a second, before batches shared one conflict test | Four alternating pairs: +14%, -7%, +3% and +6%. The first two were still compiling |
