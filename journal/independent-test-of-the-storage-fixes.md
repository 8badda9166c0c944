# Independent test of the storage fixes

A tester, a model that wrote none of them, read the changes to the heap's account, spills, repairs, pins and the volume's budget. It ran three real replicas with heaps of 256 MiB, on a machine too busy to judge latency.

## What ran
The load had orders, holds, transactions, resends, and batches of `SetChannel` and `BlockSeats` on 60 to 70 events of 1,000,000 seats, beside reads and continuous backups.
A model built from the feed was compared with the answers, and with each replica's seats, orders, channels and buyers' lists. Every replica created 3 to 22 spill files in each run.

| Run | Result |
|---|---|
| Kills of one and all, a pause, a wiped disk; restores of an online and an offline backup | No difference |
| 11 rounds of flipped bits on one replica, with kills and pauses: 37 repairs, 3 installs | No difference |
| 29 rounds on two replicas, on volumes of 400 MiB: 235 repairs, 2 installs | No difference. Three backups failed, and named the damage |
| A rolling upgrade from 0.1.0 under the load, then kills; both kinds of restore | No difference. The batches began after the upgrade |
| Events of 84,000 long orders that change beside a slow backup and damage | No replica stopped |
| `ListBuyerOrders` while 960,000 of 1,080,000 orders are deleted, which rebuilds their index, with kills | All 4,872 answers were right |
| Scattered check-ins at the disk budget | [CRASH-480](crash-480-spill-fills-the-volume.md), [CRASH-481](crash-481-copying-fell-behind.md) |

In one further run a restarted replica did not catch up in 120 s, while unthrottled batches saturated the cores. It kept applying entries, so the batches were throttled.

The tests that the fix of CRASH-357 removed asserted the deliberate stop. Their replacements assert the install, the read and the history. The full verification that remains, after a failed digest, still has its test.

## Leads
- The start on a smaller heap (CRASH-355) and the feed's prefix (LOSS-422) were only read.
- By reading, a burst of spills lowers the feed's size limit for a moment, and the history that it expires does not return.
- By reading, a backup whose pin was revoked keeps its spilled parts until its next read.
- Not run: an archive's restore or `recover` while events spill, damage on all replicas, nine replicas, and slow disks.
