# Transactions

A transaction is one command at one log index: up to 100 writes on any events, all or none.

## Decisions

**Ids.** Write K of the command at index I creates the id `I | K << 56`, printed `hI-K`. Rejected:

- One index for each write. Old feed readers would need no change, but the core's append and commit paths would.
- A global id counter. It breaks the documented `hI`, and the checking of one event at a time.
- Shifting all ids. It changes the stored format, and makes pages sparse.

**Undo.** The tables, the seat map and the expiry schedule record their changes in an `UndoLog`. Cloning each event was rejected: its cost grows with the event, not with the write.

**Scopes.** `StateMachine.splitCommand` narrows a command of the global scope to the scopes of its writes, for locks, pending writes, demand and routing.

**Grants.** The first design revoked every grant that a transaction touches. A busy grant has only 8 scopes, so baskets within one sale would revoke constantly. Instead, an intent under the oldest touched grant covers all grants of that holder. Only the touched grants of other holders are revoked, and their scopes are not granted again for 10 s.

**Feed.** A reader states `feed_version`. Version 1, the default, receives a plain write if its filter selects only one, and otherwise stops with `feed_version_required`. Repeating an index was rejected: a reader that deduplicates by index would miss sales silently.

## Wrong guess: 100 writes bound the work

They do not. On a loaded machine, applying one transaction took:

| Transaction | CPU time |
| --- | --- |
| 100 writes of 1,000 seats, events of 60,000 seats | 27–38 ms |
| The same with scattered seats, events of 1.1 million seats | 143–156 ms |
| 100 best-available searches, a fragmented event of 10 million seats | 255 ms |

A transaction now takes at most 10,000 seats, frees at most 10,000, and searches events of at most 10 million seats in total. Under these limits, 100 holds of 100 scattered seats take a median of 15–20 ms of CPU time, committed or undone. The slowest of 8 samples, in a new JVM, took 50.2 ms, so the target of 50 ms has no margin. The stall of concurrent writes has not been measured. The next step is a limit of 5,000 seats.

## Measurements

All are from a loaded machine.

- One replica, HTTP, median: 1.3–1.4 ms for 3 writes, and 3.2–4.2 ms for 100 writes of one seat.
- Nine processes at 1,000 operations/s, p99 of a settled sale's writes without and with 5% baskets: Tokyo 54.6 and 59.7 ms, Frankfurt 44.9 and 40.3 ms, Virginia 99.8 and 99.3 ms. The runs are void, because the generator was late. Their histories are linearizable.
- In the simulator the latencies are equal. It does not model the cost of a larger command.
- `simulate --profile transactions`: no failure in 300 seeds.

Not measured: `workloads/baskets.yaml` at its full rate, baskets that span sales, and single-event writes before and after.
