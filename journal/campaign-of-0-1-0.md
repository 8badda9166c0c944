# The campaigns before 0.1.0

## Simulator seeds
All seeds were new. The machine could not run 120,000 again after each fix, so they are spread over three commits.

| Commit | What followed it | Standard | `--profile rollbacks` | Failures |
|---|---|---|---|---|
| bf46717b | Sessions in pages, the leader's queue, the replay's prefetch | 22,000 | 6,000 | 0 |
| 49506202 | Two fixes of one condition each | 58,000 | 14,000 | 5 |
| 8385e223 | No change of the product | 20,000 | 4,000 | 0 |

None lost or reordered a write, or gave a wrong answer, and none left the fault model.

| Seed | Violation | Trace | Outcome |
|---|---|---|---|
| 503001116 | An intact former leader stopped as reverted | Its peer's snapshot was ahead of its log | [Fixed](hang-110-snapshot-without-digest.md) |
| 403001601 | Two feed records are on no replica | Below | Open: LOSS-262 |
| 302000490 | No write through one gateway in 10 s | Of five replicas, two get round trips that grow to 4 s. One of them wins the election, and steps down after 2 s. Its successor needs two ballots, and a follower must catch up. Other gateways answer just in time | Open: HANG-261 |
| 319001910, rollbacks | The same | Five of seven replicas are connected, one of them just restarted. Its disk is vouched for after 4.4 s, and a leader is elected after 6.2 s. It answers older writes from 8.4 s, but no new one | Open: HANG-263 |
| 306001073 | The same | A restarted voter waits for a longer log over a round trip of 10.8 s | The stated assumption of [HANG-87](last-outage-rows.md#hang-87) |

### LOSS-262
Of three replicas, the leader's disk hangs. It and one follower have the entries 173 and 174, which commit. It crashes without that commit index or those feed records, and the follower is wiped before the third replica has fetched them.
The former leader then gets a snapshot at index 261 of the same term. For any other replica that proves its entries committed, and it would replay them into its feed. But it wrote them and has restarted, so it may be [a reverted machine with a fork](wrong-61-snapshot-offer-commits-fork.md), and no peer has an entry to compare. It saves them in a `discarded-N` file.

| Option | Verdict |
|---|---|
| Trust the position | The feed could then publish writes that never happened. A gap is an error that a consumer sees |
| Compare a later entry with a peer's feed record | Would cover this seed, in which a peer had the records from 175, but not one in which no peer has any. Not built |
| A digest of the whole log in each snapshot, at regular indexes | It changes the snapshot's format, and still leaves the entries after the last such index. Not built |

The sales are in the snapshot. The manual's limit covers the case, as the only disk with those records was lost, but the simulator's monitor is stricter, and so the row stays open.

## Models and planted bugs
All 104 cases of `models/check.sh` gave their expected result on 13f822d0; the models have not changed since. [The planted bugs](planted-bugs.md#before-release-010) have their own entry.

## Thirty minutes beside busy threads
`follow-the-sun.yaml --time-scale 3.25` on 49506202 shared 12 cores with a simulator campaign of 12 threads at the same priority, for 1,820 s. **It had no election** after the first, and three leader moves, one for each sale.
All 70,597,058 operations were linearizable, and none was unknown. It is one run, and void as a latency measurement: the settled write p99 was 208 to 269 ms.
The replicas used 61 CPU s per million operations, half of what they use on an idle machine. Threads that wait for a core handle larger batches, which supports [the cost for each batch](cpu-after-grants.md); but 60% of the writes were rejections, as the events sold out.
