# Sending entries to each region once

## Problem
The target is 400 bytes between regions for a write. With [batches](batch-entries.md) a write still takes 63 bytes to each
of 7 remote followers, or about 495 with the other traffic. A command has about 37 of those, and a client id and a scope most of the rest.

## Options
| Option | Bytes for a write | Decision |
|---|---|---|
| Direct appends | About 495 | Kept while the leader is not busy, and for followers that commits may wait for |
| A follower relays to its neighbours | 311, in one run | Chosen. The leader also sends 4 remote copies instead of 7 |
| Deflate on each append | Not built | By estimate a fifth of the leader's protocol thread at 14 MB/s. A faster codec is a new dependency of the embedded node |

In that run Frankfurt's write p99 was 288 ms, against 287 in a run without relays. With the leader in Frankfurt or Virginia,
the rules keep both London replicas direct, which gives 5 copies and by calculation 375 bytes.

## What it costs
When a relay fails, its neighbour's clients wait once for a round trip and 64 ms. `RegionalRelayTest` bounds a write at 584 ms
instead of 295. A lost packet on the relay's link delays both replicas of its region. The neighbour's direct
connection carries only heartbeats, so on a real network its congestion window may be small when it is needed again; that was not measured.

## Details
- A direct heartbeat can overtake relayed entries. It therefore names the last acknowledged index, which always matches.
- The follower drops a relayed append that leaves a gap. A rejection and a probe would take two round trips, and the timeout takes one.
- Only the leader's own messages count as a leader's, so leases and the fast election are unchanged.

## What failed
Resending a failed relay's entries at once. Under a cap of 100 Mbit/s that burst raised a commit from 36 to 50 ms
(`BandwidthTest`). They are now released like a returning follower's backlog.

## The exact rules

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

| Subject | Rule |
|---|---|
| Start | 8 KiB are in flight to the follower. `w` other followers, none of them farther, get their entries directly, so no commit waits for it even after one failure. Its relay is a serving voter within 1/16 of its round trip to the leader |
| Direct messages | The leader's heartbeat appends, and all acknowledgements. A relayed append is not a leader's message, so it prolongs no lease and delays no election |
| Failure | A follower drops a relayed append that does not continue its log. Once its relay's stream has closed, or its acknowledgement or its relay's is 64 ms late, the leader sends the entries again directly, spread over up to 2 s unless commits need them, and uses no relay for it for 3 s. That follower's clients wait once for at least a round trip and those 64 ms |
