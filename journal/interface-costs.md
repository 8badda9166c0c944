# The other interfaces after the batched data path

## Problem
HTTP took about 130 µs of server CPU time for each operation, unary gRPC 100 and many connections 119. Sequential embedded reads
seemed 40% slower than in cffc894, and feed pages as JSON had half its throughput. `docs/interfaces.md` at 13f822d0 has the final figures.
All runs below were on 8-CPU virtual machines with varying steal time.

## Where the time goes
One replica at 20,000 operations a second, in µs for each, one run each before any change.

| | Client loops | Protocol | Log | All |
|---|---|---|---|---|
| Stream | 28 | 19 | 14 | 66 |
| Unary gRPC | 64 | 17 | 14 | 113 |
| HTTP | 70 | 21 | 14 | 113 |
| 9,000 streams | 82 | 18 | 13 | 136 |

Half of each figure is what the stream costs too at this rate: thread wake-ups. One saturated core answered 22,000 HTTP
requests or 25,000 unary calls a second, which is 46 and 40 µs. The kernel has 42% of an HTTP loop, parsing 15% and the response 14%.
Unary gRPC's profile is flat, inside grpc-java and Netty. TLS is 11% of an HTTPS loop, and the token's digest 1.3%.

## Each change
| Change | Gain |
|---|---|
| JSON is written from the protobuf encoding, and the head from cached bytes. Unary calls and answers with a clock token use the direct encoding | Feed pages as JSON: 161,000 to 315,000 entries a second. For small responses the gain was not separated from the noise |
| Feed pages are built from reads of 1,024 records, into one buffer | Young collections 100 to 35 ms. Added write p99 with 16 gRPC consumers: 8.8 to 12.0, then 4.2 to 5.5 ms |
| A large HTTP response leaves in slices of 120 KiB | With 16 HTTP consumers: 3.1 to 5.0, then 1.9 to 3.0 ms, but on another machine |
| Not kept: requests encoded to protobuf and parsed, instead of set by reflection | None for a read (1.0 µs) or a hold (1.8 against 1.9); 270 to 220 µs for 1,000 sections |

The new JSON writer was compared with the old one on 50,000 random responses. That found a response nested in a feed entry,
which the adapter tests had not covered. Afterwards all were equal byte for byte.

HTTP's median write is 1.3 to 2.4 ms slower than cffc894's in all three pairs of runs. The guess was the loan of client loops to the protocol thread.
It was wrong: without loans the median was 38.5 ms against 39.0, for 8% more CPU time. The cause is not known.

## Sequential embedded reads
The 40% did not recur. One build gave from 651 to 4,641 reads a second on the same day, and cffc894 from 699 to 4,604, as steal time changed.
So both builds ran at once, active in alternating slices of 200 ms. With a profiler on each, reads were 6% slower in the first 8 s
and 2% slower after 32 s; writes 5% and 1%. System calls and wake-ups are over 70% of the protocol threads' time. The first guess,
that execution stayed on its own thread, was wrong: that thread did not run.

## One hot event
With a million seats, 5% summaries of 1,000 sections dominate: reading and writing their numbers is over a third of the client loops and execution.
Caching an encoded summary was not tried, as every write to the event would invalidate it.
