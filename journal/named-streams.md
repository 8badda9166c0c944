# Named streams

## The problem

A user who kept an event store in the log emulated compare-and-set in the readers: eight writers needed 385 records for 80 updates, and every reader had to skip the losers.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where is a stream's last index? | In the feed's key index; as a paged unit, like an event; in the inventory's memory | In memory. The feed expires and differs between replicas, so it cannot decide a result. A paged unit has a catalog entry that is as large as the index itself |
| What bounds it? | Expiry with the feed; eviction; a limit and a deletion | A limit of 1,000,000, the memory budget, and `delete_stream`. A stream that is silently forgotten accepts `expected_index: 0` again, which is a wrong answer |
| How is it captured? | One copied map; hash buckets; sorted immutable pages | Pages of up to 256 names. A copied map costs a pass over all streams in each snapshot, and clients choose names, so they can fill one bucket. An append copies at most 2 KiB of indexes, and the snapshot's bytes show no page boundary |
| Where in the snapshot? | A new section; the body of the part `END` | That body, which was empty. A state without streams has the same bytes as before |
| Does the filter list rejected appends? | As the event filter lists rejected writes; no | No. A reader that forgot to test the outcome would apply the losers, which is the problem itself |

An accepted append returns `last_index` although that normally equals its `index`. A recovery can move an entry, which the state machine then applies with its former index.
A writer that took the index of the feed entry would get `index_mismatch` for ever; `last_index` in the entry's result is always right.

Two wrong first versions:

- The feed key was `stream:NAME`. That is a valid event id, so an event could have shared a stream's entries. It is now `/NAME`.
- Pages were never merged. Short-lived streams with a few survivors then leave one page, and so one snapshot part, for each survivor.

## Measurements

One replica on loopback and two shared cores, one request in flight, one run. Median microseconds over six events, through the Java client:

| Append | Stream | Unary gRPC | HTTP |
|---|---|---|---|
| Without a stream, 100 bytes | 911 to 1,138 | 914 to 1,302 | 1,082 to 1,487 |
| Conditional, 100 bytes | 828 to 1,059 | 996 to 1,487 | 1,006 to 1,353 |
| Conditional, 64 KiB | 2,505 to 3,289 | 2,949 to 5,226 | 3,803 to 4,817 |

The condition's cost is below the noise. Creating 1,000,000 streams and restoring their snapshot takes under 2 s in a unit test.
300 new seeds of the profile `streams` found no violation. A benchmark on three replicas, with half of the writes as appends and a leader kill, had 15,148 linearizable operations.
