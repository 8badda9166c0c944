# HANG-890: many readers of large feed pages get few from a gateway

Open. Found by an independent tester of the clients (a model), on real processes.

**Symptom.** 100 HTTP readers of pages of 2 MiB got 30 pages in 45 s from a gateway with 256 MiB, and 2,506 from a replica with that heap. The gateway's upstream replica had 2 GiB. In a similar run the gateway's heap was full at times, with 162 MiB left after a major collection.

**No `OutOfMemoryError` was reproduced**, in five runs of the unchanged gateway with 40 or 100 readers of stadiums, transactions or records, also with callers that leave after 0.5 s. Orders succeeded in the four runs that had them. The cores were heavily oversubscribed, so the replica sent pages slowly, and this is weak evidence. Seat maps were not run.

**Suspected causes,** by reading:

- A gateway counts a page only once it has arrived and is parsed. It forwards any number of reads, and discards the pages that then find no memory.
- It retries a refused read, and abandons one after 5 s, while the replica still builds that page.
- A page that waits for its conversion to JSON stays queued after its connection has closed, and is then not counted.

**A failed attempt.** Each forwarded read reserved four times the moving mean of the pages' sizes in its connection's account. That forwards three reads of full pages at once, and any number of small ones. Each figure is one run on those busy cores.

| Pages served to 100 readers | Unchanged | With the reservation |
|---|---|---|
| Stadiums, 25 s | 3 | 2 |
| Records of 64 KiB, 15 s | 117 | 42 |

The unchanged gateway discarded only 2 pages in these runs. Its failures were the replica's refusals and timeouts, so the guess that discarded pages cause the collapse is unconfirmed. The reservation was not kept. A next attempt needs idle cores, and could queue the reads instead of refusing them.

**Test.** `RequestForwarderTest.pagesOfForwardedFeedReadsFitTheMemoryLimit` shows the first cause, and is expected to fail.
