# The change feed's consumers, retention and backups

## An outage looked like an idle log

| Fault | Cause |
|---|---|
| With the barrier at 5,000 and the feed at 1,500, a stream's second page said "caught up" | Later pages carried the local feed's last index |
| A replica that advanced slowly never revealed its lag | Only an idle stream repeated its barrier |
| `sunlog log --follow` on isolated Tokyo was silent until it was killed, 25 s later | `ChangeFeed` returned empty polls, and left a silent replica only if a status showed a later commit |

Carrying the previous page's index fixes only the first, so a stream now repeats its barrier every second.
A blocking barrier would delay entries by a round trip each second; it is asynchronous instead. A busy stream used to
survive overload because it sent no barriers, so three refusals in a row are tolerated.

`ChangeFeed` throws, because a status method alone leaves existing loops silent. A timer on wall time would blame the
cluster for a consumer's own pause, and one on time inside polls would never expire with `Duration.ZERO`; each pause counts for at most a
quarter of the timeout. On nine processes the same command now idles for 22 s, and exits with 1 about 15 s after the isolation. With
Virginia's endpoints too, it fails over. `tools/audit` needed no change: it reports a feed that it could not read to the end.

## A truncated history looked complete

After compaction, `GET /v1/log?event=gig` was `ok` and empty, and `sunlog log --event gig` exited with 0.

| Option | Verdict |
|---|---|
| A flag on an `ok` page | A caller that tests `outcome` still concludes that nothing happened |
| `log_compacted` for every read without `from` | Breaks every consumer that starts at index 0, although its first entry shows where it starts |
| `ok` if the first page has the event's creation | Would depend on whether that lies within the 100,000 entries that a page scans |
| The error with `event`, the flag without | Chosen |

## Retention

At 127 bytes an entry and 8,000 writes a second, 2 GiB is 35 minutes. A share of the *free* space would adapt to shared volumes by
itself, but any large file would then delete history. So the limit is half of the volume's size, divided by `replicas_per_volume`.
A volume that other files have mostly filled would still run full and stop the replica, so below 5% of free space the feed stops growing.
It does not shrink.

## Backups

The state precedes the feed, so that its copy-on-write pages are released early. A restore does not load the feed: its client ids and
replica indexes belong to the old cluster.

Three processes with 512 MiB heaps and `log_retention: 90d` kept 2,200 MiB of 60 KB records. One client wrote through the follower that
sent a backup at the default 32 MiB/s, in alternating runs of 6 s. The load average was 84 on 32 cores and steal time 0.02%, so the figures are rough.

| Write latency, ms | p50 | p99 |
|---|---|---|
| No backup | 2.1, 2.2, 2.1 | 8.0, 7.7, 8.3 |
| During a backup | 2.0, 2.2, 2.4 | 6.5, 8.3, 8.8 |

This was on loopback, at a fixed rate, which did not protect an interface with less than 270 Mbit/s to spare. `BackupRate` now adapts it.

A wiped replica that was still fetching its feed sent the whole 2.3 GB backup. With a 96 MiB heap, `sunlog log --backup` found the refund
at index 4 in it, and the file restored. That read took 24 s with only the C1 compiler, so the launcher now enables C2 for commands that verify a backup.
SHA-256 alone runs at 123 MiB/s with C1, and 1136 with C2.
