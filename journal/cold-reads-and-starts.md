# Old orders, restarts and the disk budget

`state-on-disk.md` left four misses. Three replicas in one region shared three cores, at a load average of 55 to 80 on 32 cores, with 24 million seats and 1,048,576 sessions.

## A restart in 4 s
A profile of the main thread had 76% in the sessions: 57% to decode them into three objects each and sort them, and 18% to encode them again, in order to find their pages in the snapshot.
The inventory and 575 feed segments had about 1% each.

A start now scans the sessions for their ids, sizes and last uses, and keeps each page of 64 as bytes until its first use. An unchanged page is written by copying those bytes. A radix sort of slots gives the eviction order.

| Seconds until the peers vouch, alternating | Before | After |
|---|---|---|
| From `sunlog serve`, with its class archive | 3.13; 3.48; 3.72; 3.61 | 2.19; 2.51; 2.76; 2.69 |
| From `cluster fault restart` | 4.85; 4.39; 4.46 | 3.32; 4.12; 3.28 |

The earlier 5.8 to 8.7 s were of the second kind, until `/readyz`. They include 0.7 s of the CLI, and a local cluster on few cores runs its replicas without the archive and without the optimizing compiler.
The AOT cache was not tried again: `restart-time.md` found it no faster than the archive.

## An old order in 10 ms
| Option | Verdict |
|---|---|
| A directory of pages in each event | It reads one page, but changes the bytes of every stored event, which a migration would have to rewrite |
| Load the pages, and derive the seat map at its first use | That moves the derivation onto the thread that applies commands |
| Read pages in order until the id is passed, and keep only the answer | Chosen. It reads half of the event on average, builds nothing and evicts nothing |

The answer is loaded as a unit of the pager, so the protocol's waiting and prefetching are unchanged. It is tied to the event's checksum. Any failure falls back to a whole load, which reports the damage.
The conflict test loaded the event too, only to see whether it exists. It now asks the catalog.

| Milliseconds, with the page cache dropped and a new connection for each read | p50 | p99 |
|---|---|---|
| A seat of a resident event, for comparison | 2.3 | 8.2 |
| An order of an event of 2,000 seats | 2.5 | 7.9 |
| An order of an event of 60,000 | 4.8 | 12.2 |
| Both, chosen by seat; five runs | 3.2 to 5.2 | 10.9 to 15.3 |

The p99 was 38 ms, for a list of one order. **The target is still missed** on this machine, of which 8 ms are not the disk's. A list by buyer still loads its event.

## The disk budget
The budget used the heap's model, which has 8 bytes for each seat's owner and 40 for each order. It now leaves out the owners and 20 of the 40.
The first attempt left out 28. A test that compares the model with a stored snapshot then failed, because the order index had meanwhile added 8 stored bytes to each order.
The generator's state has 607 MB modelled and about 490 MB stored without its sessions, so 1.2 times instead of 2.3. Two billion sold seats need a volume of 213 GB instead of 345.

## A write to a very large cold event
Not changed. Entries apply in order, so the stall ends only if every replica has loaded the event before the entry is appended. That needs a round of messages before the append, and a rule for replicas that do not answer.
A load takes 4 ms for 60,000 seats, and an estimated 1 s for 10 million.

## A restart directly after load
One run on 240 million seats took 17.9 s from a restart to `/readyz`. It was repeated on 160 million, with three replicas on busy cores, after 30 s of the main job with 400 requests a second on old events: 11.2 s.
Its log shows where the time goes. The replica listened after about 2.7 s, and its peers vouched for it 0.3 s later, so it voted within the target of 4 s.
The other 8 s were the replay of the 24 s of log after its snapshot, with cold code and the old events that those writes load. It passes requests to a peer meanwhile. More frequent snapshots would shorten that; they were not tried.
