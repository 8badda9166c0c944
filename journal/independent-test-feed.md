# Independent test of retention, backups, manifests, HTTP, the codec and log time

An independent tester (a model) ran three replicas on a busy machine. Each count is from one run, unless stated.

## Found and fixed

| Fault | Evidence | Fix |
|---|---|---|
| After an upgrade, an index that a stopped peer stores read as `log_compacted` | `check_retention_upgrade.py`, with the largest replica started last | The prefix that 30b2e9ac deleted is a gap below the expiry index, and reads as `unknown` |
| Ordinary manifests were refused as sums | 59 of 200 generated theatres, and 9 of 29 hand-written files. 30b2e9ac loaded them all | 1 of 200 now; see below |
| A note of several lines before the seat columns was refused | `manifest_valid_file_is_refused.py` | Two of the record's lines must list seats |
| A manifest of 60,000 seats took 13 to 16 s, against 1 to 2 s at 30b2e9ac | Each cell normalized all headings again | A map of headings: 2.1 s |
| The JSON writer threw on a field or constant of a later release | By reading | It skips the field, and writes the constant's number |
| `FeedCheck` excused a compaction by the smallest replica's limit | A review | The limit that `f + 1` replicas reach |

**The upgrade.** The first fix only stopped the start from marking the prefix as absent. Its unit test passed, and the real upgrade still failed: 30b2e9ac had saved the prefix in `absent-indexes` itself.
Ignoring `retained-index` altogether was rejected by reasoning: with one replica down, every other one would lack its oldest records and hold the retention back.
The cost is that a read from the start is `unknown` until all replicas have connected, or a missing one's 5 minutes have passed.

**Manifests.** A row of 12 was a possible sum of any box of 12, a row of 5, 10 and 5 had a sum in its middle, and `VII`, `Fila A` or `Б` was no row label. Now a labelled line must begin or end its group, or be in a section that has only sums.
A line without a row sums only up to a section's boundary. Every refusal of the earlier tests remains. `Front,12` and `Back,12` are still refused, because `Итого` has the same form.

**`FeedCheck`.** Also requiring that every compacted index is below the retention index failed 20 of 600 seeds. That requirement was wrong: size limits can delete every copy before the entry commits.
It now applies to an index that some replica stores, and the same 600 seeds pass.

## Found nothing

| Test | Count |
|---|---|
| `check_retention_on_small_volume.py`: limits of 16, 256 and 400 MiB, a tmpfs with 4% and then no free space, kills, a wipe, a backup | 15,689 writes and 3,400 reads, none wrong or compacted. A replica stops when another file fills its volume completely, and recovers at its restart |
| Two wiped disks, `recover`, the retention index before and after the skipped range, online and offline backups, a restore | 6 states on 3 replicas, 9 backups |
| `backup_from_replaced_disk_has_gap.py` | 3 of 3 attempts pass. Each takes about 200 s, because the backup slows to about 0.4 MiB/s on the saturated link; the earlier run had only met its caller's timeout |
| Embedded backups, online under load and offline, with and without a snapshot | 4 restores with the expected state. 7 misuses and 4 commands were refused. `writeBackup` fails on a replica that is catching up, which the manual now says |
| 64 respellings of `theatre.csv` | None misread |
| HTTP, with and without TLS: 600 pipelined triples of read, purchase and read; up to 3,000 pipelined purchases; 26 cases of `Host`, targets, methods and `Expect` | All in order. An unknown `Expect` value is ignored |
| The codec's annotations against the former decoders | Request, batch and transfer ids and grant rounds are now non-negative, as all their counters are. `MessageGenerator` now has negative probe rounds and extreme values |
| `check_hold_expiry_through_faults.py`: 9 moves, 3 kills and 3 pauses of the leader | 154 holds of 3 s. The shortest took 3.24 s; the median delay was 0.38 s, and the longest 2.3 s |

## Not fixed or not checked

- A directory of e15b2a44 or cffc894 does not tell a deleted prefix from one that no replica stores. It still reads as `log_compacted` until the peer that stores it connects.
- The hold test ran before [`InheritedGain`](round-trip-clock-bounds.md#successive-fast-leaders) was added. By reading, that can only delay log time.
- Of the retention's changed tests, the diffs of five classes were read, and fit the new contract. Those of `FeedTest`, `FeedHistoryTest`, `ChangeFeedTest`, the watermark and the clocks were not.
- No replica was down for more than 5 minutes on real processes, and no age limit was used there.
