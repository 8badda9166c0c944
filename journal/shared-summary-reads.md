# Summaries of a large event at an opening

**Problem.** In `stampede.yaml`, 25,000 of Frankfurt's reads a second are `GetEvent` of an event with 2,000 sections. The sale collapsed, with millions of unknown outcomes.

## Roofline

An answer has 50 kB, so separate answers are 1.25 GB/s on the clients' sockets and in the history. By the profile, one takes about 100 µs to encode and 150 to 250 µs to parse: 6 to 9 cores in all.
No change in the replicas alone can remove the clients' half. The state changes every 25 µs, so a cache of answers hits only within one batch.

## Options

Only the last was built. The others' figures are calculated from the batch sizes.

| Option | Distinct answers a second in Frankfurt | Verdict |
|---|---|---|
| One encoding for the equal queries of a batch | 25,000 on the wire | Saves only the replica's part |
| A reference to an earlier response of the same `ResponseBatch` | 3,300 | A change of the wire protocol, and each further connection adds answers |
| Only the changed sections, for each stream | 25,000 small ones | Needs state for each stream, and the same differences in the client and the history |
| The client sends the equal reads of one flush once | 9,000 | A flush has only 3 of them |
| **The client also keeps equal requests 1 µs apart for each section** | 500 for each client | Chosen (`SharedReads`) |

A read joins only a request that has not been sent, so it is linearizable. It waits up to 2 ms on this event, 55 µs on a stadium of 55 sections, and not at all if it is alone.
`sunlog gateway` and any storefront on the Java client get the same saving.

**What it does to the figures.** The benchmark counts each shared read as an operation, although the replicas see one request: about 12% of the operations of Frankfurt's opening. The baselines use the same client.
With `--connections` or another `--api`, the generator stands for independent callers, and shares nothing.

The history stores a shared response once in each block, and the checker compares it once.

## Wrong guess

The first version still collapsed. A shared read is often alone in its batch, so its response carried the batch's clock token, for which the client dropped the encoding. The generator then encoded 50 kB again for each caller: 20% of its time.

## Result

`stampede.yaml` with the 15 s phases cut to 4 s, on 32 idle cores. The p99 of Frankfurt's writes in ms, against a floor of 21; all histories were linearizable, with no unknown outcome.

| Generator loops in Frankfurt | First second | Median of the next nine | All 10 s | Busiest replica, cores |
|---|---|---|---|---|
| 2 | 96, 161, 236 (void) | 30, 31, 55 (void) | 71, 116, 163 (void) | 2.1 to 2.6 |
| 4, with other compiler options | 62, 79, 88 | 29, 29, 32 | 45, 52, 53 | 2.7 to 3.0 |

Two loops were 80% busy. Each further one adds 500 large answers a second, so the generator now has one for each 70,000 operations a second: three here.
