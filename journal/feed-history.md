# Keeping the log's history

## Problem

The change feed was one gapless range. A snapshot install, or one bad segment, deleted everything before
it, so a rolling restart under writes removed an entry from every replica.

Nine local processes on `paired.yaml`, default settings: sell a seat, then stop each replica in turn when
`restart_safe` allows it, and write 64 MiB during each stop. One run each, on a shared 32-core machine
with a load average of 50 to 100, so the times are rough.

| | cffc894 | e7d1482 |
|---|---|---|
| Replicas that serve the sale after each restart | 8, 7, ... 0 | 9 each time |
| `GET /v1/log?event=gig` at the end | `ok` and empty on all 9 | 2 entries on all 9 |
| After then wiping all nine in turn | not run | 9 each time; 604.7 MB of feed on each |
| Fetching one stop's gap (3 replicas' logs) | | 1.7, 4.3 and 10.4 s |
| Fetching 605 MB after a wipe (the same 3) | | 27, 51 and 59 s |

## Decisions

The rejected options were reasoned about, not built.

| Question | Choice | Rejected, and why |
|---|---|---|
| What is transferred? | Raw bytes of one source segment, verified at both ends | Decoded records: the protocol thread would touch each, and the pacer needs requests by size |
| Crash safety | A temporary file, renamed when complete. A crash repeats at most 16 MiB | Appending in place needs a second recovery path |
| Order | Newest first, so the receiver's own retention ends the fetch | Oldest first fetches what a size limit then deletes |
| A fetched segment's last index | In its header | A scan at each start would read the whole feed after a wipe |
| A fetched segment's age | The source's upper bound for the records before it | The source segment's creation time expires the receiver's preceding segment up to an eighth of the retention early |
| A gap, or indexes that nobody has? | Absent indexes, derived from heartbeats and saved | Judging by connected peers answers `log_compacted` during a partition. Asking all peers each time makes `from=0` fail while one is down. A log entry needs a leader, and retention is local |
| Damage that nobody reads | A scrub after each start and daily | Without it, 4 of 4 flipped bits stayed undetected in the scenario, and counted as complete copies |

## What failed first

The rolling restart scenario required each replica to keep its own copy of the sale, and failed. A start
cuts the feed at the newest snapshot, the saved commit index is up to 1 s old, and the install then
discarded the log. Keeping the feed's files was therefore not enough. A replica now treats its log as
committed if it ends in the offered snapshot's term, and starts the transfer once the feed has it.

That does not cover a log that ends in an earlier term, as a killed leader's does: nothing shows
whether its last second was committed. The replica fetches those entries instead, and is no complete copy
until then. So the scenario that requires the local copy drains each replica, and one that kills them
requires the sale to be readable. Closing the rest needs each term's last index in snapshots.

A corrupt snapshot still costs its replica the feed after the previous valid one. The disk is flagged
in that case, and those records could belong to a history that `sunlog recover` discards.

## Cost to commits

In `FeedHistoryTest`, on simulated time, a follower that every commit needs fetches 8 MiB through an
interface of 2 MiB/s. That takes 5.1 s, and the slowest write rises from 12.0 to 16.6 ms. A read through
a peer is not paced, because a client waits for it; its replies are limited to 256 KiB.

## The feed before a snapshot transfer

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

| Rule | Details |
|---|---|
| Before a snapshot transfer | The replica writes its committed entries to its feed. Those are its entries of the snapshot's term, or of an earlier term up to that term's end, which heartbeat replies report. With uncommitted entries of several terms, it asks its peers for each term's end, and waits up to 1 s. Peers record the last 16 terms, and the last 4 that each replica has reached; after an install, a replica copies the ends of the last 16 from them |
