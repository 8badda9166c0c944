# Shortening the protocol, concept and internals pages

## The problem
These pages had 35,200 words (`wc -w`). Most restated the code: thresholds that are named constants, byte layouts, and the kinds of two enums.
Such text drifts. The cut found three stale statements:

- The guarantees said that a recovery can renumber uncertain sales. Since the index window, that holds only for an earlier release's entries.
- The storage page gave version 2 for `discarded-N`, which is written as version 3.
- The list of a handshake's checks lacked the log id.

## Options
| Subject | Option | Result |
|---|---|---|
| Constants | A row for each, with its Javadoc | 5,700 words, and every edit of a comment changed the page |
| | A row for each class, with names and values | Chosen: 1,400 words. Two changes to one class now conflict in one line, which regenerating resolves |
| Byte layouts | Keep them on the storage page | About 1,000 words that only a maintainer of those classes reads |
| | The Javadoc of the class that encodes them | Chosen. The page says which class has which layout |
| The protocol reference | Delete it | It is the only prose for some safety conditions, such as the padding after an election and the certain prefix |
| | Keep those, and what operators are sent there for | Chosen: 1,200 of 6,600 words |
| Tests of a promise | Every test method | Up to eight names for one sentence, which no check kept current |
| | One class | Chosen. `tools/planted-bugs` shows which test guards which rule |

The guarantees stay at about 2,000 words, against a target of 1,500: what remains are promises, assumptions and limits.
Commit 13f822d0 has the long pages.

## Figures that left the manual
They were not measured again.

| Subject | Figure | Method |
|---|---|---|
| The checker | 93 million operations and 18.8 million entries (4.1 GB) in 184 s and 5 GiB of live heap. The search on one thread takes 3 to 8 s for each million operations | 8 cores of an AMD EPYC, ZGC with 12 GiB; `SyntheticSaleHistory DIRECTORY 93000000 1000000 120`, then `sunlog check` |
| The simulator | A seed simulates about 18 s, in 220 ms of one core | `time ./sunlog simulate --count 10000` |
| Feed pages | One thread encodes about 650,000 entries a second as protobuf, or 140,000 as JSON | Not recorded |
| A read by key | An event's 2,000 entries among 100 million in 0.8 s, or 1.8 s with a cold page cache | Three shared cores |
| The controller's moves | One for each sale of `follow-the-sun`, within 1.9 s; within 0.5 s of a step to 200,000 operations a second; at most 7 in 5 minutes of `oscillation` | Simulated, worst initial leader on `paired.yaml`; `mvn -pl controller -am test` checks the bounds |
| Its test bed, `slowest_sale` and `mean` | Over 10% above the best fixed plan in 6 and 3 scenarios, at worst by 23% and 12%. 478 and 443 moves. 84 of 86 and 89 of 90 lasting shifts followed within 2 s | `sunlog controller score --seed 1001 --count 200` |
| The grant planner | 131,072 events in about 20 MB. With 100,000 live ones, 0.08 ms for a plan (p99 0.5 ms) | AMD EPYC |
| A restarted voter's wait for a longer log | 4 MB over a link of 2 Mbit/s add 16 s | `SlowHolderTest` |

## Reasons that left the manual
- Neither clock assumption can be dropped: a replica sees the same messages and clock readings in a run that violates it as in one that does not.
- A restarted voter waits even for entries that a running leader reports as uncommitted, because that leader's machine could have been reverted.
- The leader's neighbour in its region gets every batch that a follower of the quorum gets. It thus has the longest log, and wins the election if the leader fails.
- A client loop leaves the protocol thread when that has not run it for 200 ms, so that a hung replica still answers its health checks.
- A start runs four replicas in memory through an election, a handoff, a grant and a failover, so that its first real takeover loads no code.
