# Replacing a failed leader quickly

**Problem.** A killed leader stopped writes for 1.56 / 1.42 / 1.36 s in Tokyo / Frankfurt / Virginia, and a
partitioned one for 2.1 s on separate machines. One second of that was the wait for the leases.

## Each change's gain

The simulator on the paired topology, with 2,000 writes a second. Each figure is the median of 9 seeds, in ms from the
failure to the first answer of a later write, for a leader in Tokyo / Frankfurt / Virginia. The worst seed is at most 27 ms later.

| Variant | Leader killed | Paused | Partitioned | Region killed |
|---|---|---|---|---|
| Before | 1,443 / 1,256 / 1,279 | 1,443 / 1,258 / 1,279 | 1,689 / 1,261 / 1,237 | 1,449 / 1,339 / 1,307 |
| 1. Followers start at their reported index | the same | the same | 1,387 / 1,261 / 1,237 | the same |
| 1 and a shorter lease | 1,390 / 1,173 / 1,193 | 1,388 / 1,170 / 1,197 | 1,315 / 1,192 / 1,089 | 1,397 / 1,277 / 1,249 |
| 1, a shorter lease, and suspicions as the pre-vote | 1,063 / 868 / 892 | 1,065 / 868 / 894 | 988 / 877 / 784 | 1,070 / 949 / 920 |
| 1 and the fast election | 443 / 280 / 314 | 697 / 536 / 572 | 648 / 525 / 550 | 1,449 / 1,339 / 1,307 |
| **All** | 443 / 280 / 314 | 697 / 536 / 572 | 648 / 525 / 550 | 1,070 / 949 / 920 |
| Calculated network bound of "all" | 432 / 272 / 304 | 682 / 522 / 554 | | 1,053 / 942 / 914 |

The fast election gains most, but needs eight replicas. The shorter lease covers the loss of a region. Both are the default.

Two changes matter most for the slowest region, so here is the time until every region has an answer:

| Change | Fault | Without | With |
|---|---|---|---|
| Reported index | Leader partitioned | 1,896 / 1,940 / 1,685 | 1,737 / 1,633 / 1,512 |
| Resend to the candidate | Leader killed | 814 / 643 / 672 | 568 / 400 / 431 |
| Resend to the candidate | Region killed | 1,443 / 1,311 / 1,284 | 1,193 / 1,075 / 1,045 |

## Real processes

The longest write gap of any region, in seconds. Each row is one run with nine replicas on one busy machine, and all were
linearizable. The runs at 40,000 a second have one sale of 56 s each; the others are the whole `failover.yaml` on 8 cores.
Of the new builds' runs, only Frankfurt's at 40,000 was within the generator's lateness limit.

| Build | Rate | Leader killed | Paused | Region killed |
|---|---|---|---|---|
| cffc894 | 4,000 | 1.86 / 1.52 / 1.58 | 1.59 / 1.59 / 1.40 | 1.58 / 1.55 / 1.38 |
| First version | 4,000 | 0.83 / 0.46 / 0.53 | 0.85 / 0.77 / 0.94 | 1.17 / 0.99 / 0.99 |
| With a warm-up of the failover, and clients that leave a silent gateway sooner | 4,000 | 0.89 / 0.45 / 0.44 | 0.88 / 0.72 / 0.66 | 1.14 / 0.97 / 0.96 |
| The same | 40,000 | 0.56 / 0.38 / 0.58 | 0.74 / 0.61 / 1.03 | 1.14 / 0.97 / 0.98 |
| Target | 40,000 | 0.55 / 0.40 / 0.42 | 0.80 / 0.65 / 0.68 | 1.1 / 1.0 / 1.0 |

- The first kill on 8 cores meets a saturated machine: four kills in a row took 0.98, 0.55, 0.65 and 0.58 s. The warm-up showed no gain there.
- Clients send their writes to the leader, and waited 0.6 s before they left a silent one. That set the home region's gap after a pause.
- Virginia's 1.03 s was an ordinary election. A replica that had restarted 9 s earlier counted the 10 s between fast terms from when it learned of the last one.

**Needless elections.** A starved host had 8 in 139 s with a fixed timeout of 250 ms. The timeout is now twice the leader's longest recent gap, if that is more.
A run at 20,000 a second on 8 cores, which is another set-up, then still had one, 17 s after the cold start. The outages above were measured before this change.
Thirty simulated minutes with 0.1% message loss and a move every 3 s had no election.

## The shorter lease

Alone it gained under 90 ms, because the pre-vote starts at 0.7 s and takes a round trip. Starting that earlier was not built, for two reasons
found on paper. A dead neighbor outranks the survivors until it has left all heartbeats, up to 0.84 s. And the first design of the fast
election ended a suspicion at the pre-vote timeout, to keep the two elections apart. That would be 0.4 s, but Frankfurt's suspicion reaches
Seoul after 0.48 s.

So the pre-vote is unchanged, and seven suspicions stand in for it. The elections no longer need separate times, as they use separate terms: a
candidate that has suspected the leader skips the term of the fast ballot.

Each replica derives its own duration, so the replicas need not agree. A voter's withholding can then end after its candidate's, by a few ms
between Seoul and London. It keeps the request instead of waiting 100 ms for the next copy. Under steady load the last 110 ms of the duration
are not needed; they stay, so that a lease also survives a lost heartbeat when the writes stop.

## Rejected variants

These were examined in throw-away models, and not built.

| Variant | Result |
|---|---|
| The leader's two nearest followers start the election alone | They fail together, and hear no leader for 220 ms after a distant handoff. Up to 22 of 200 partial partitions were worse than before, by up to 5.6 s |
| Votes carry the entries that the candidate lacks | It removes the log check that protects a wiped voter: stale reads in 147 of 3,000 runs |
| The first append travels with the vote request | A loser's entry outranks committed ones: lost commits in 325 of 3,000 runs. A safe form gains at most 25 ms |
| A fast vote becomes an ordinary one when the withholding ends | It is no sooner than a vote request, and unsafe if the candidate times it |
| Pushed pre-votes, then a round of votes | 648 / 492 / 460 ms for a killed leader |
| A silence timeout of 150 ms | 100 ms sooner, but 15 instead of 4 of 200 short cuts were worse than before |

## What went wrong

- Gateways proxied during a fast election, as it ends before the heartbeats stop offering service, even the dead leader's. Tokyo took
  859 ms instead of 443. A gateway now chooses no proxy in the first 500 ms of a term without a leader.
- Followers forget a leader that has restarted, and then had nobody to suspect. The suspect is now the sender of the last leader's message.
- Two scenarios still passed with the shorter lease, but no longer caught their planted bugs. Their times were based on 1 s.
- A campaign before this work missed the 10 s limit twice. The seventh voter made all replicas electable at once, each ranked itself first, and up
  to four split the vote. A candidate now waits until the others can have reported the same.

## The steps of an outage

A real run still missed four targets, by 10 to 40 ms. These are the steps after the changes below, in ms, from temporary log lines: one fault each
at 40,000 a second, on 32 cores with a load average of 16 to 26, and 131 and 263 s of steal time in the two runs.

| Step | Leader killed | Paused | Region killed |
|---|---|---|---|
| Until the streams close, or the timeout | 153 / 48 / 61 | 250 | within the next step |
| From then until the win | 257 / 260 / 259 | 263 / 271 / 267 | 748 / 741 / 740 |
| Until the slowest region has an answer | 182 / 75 / 107 | 193 / 85 / 122 | 260 / 136 / 132 |
| **Outage** | 592 / 383 / 427 | 706 / 606 / 639 | 1,008 / 877 / 872 |
| Before, on idle cores | 530 / 350 / 430 | 750 / 570 / 690 | 1,140 / 970 / 980 |

| Change | Its own gain, in `FailoverTest` |
|---|---|
| The neighbour gets each batch that the deciding follower gets, and wins | Tokyo: 448 to 416 ms after a kill, 696 to 659 after a pause. Frankfurt: none at the winner. Virginia: 314 in London, which is 352 in Virginia, to 341. No handoff follows |
| A follower's promise covers only the peers whose nearest majority includes it | Region killed: from 1,069 / 952 / 921 to under 970 / 860 / 830 |
| The interval between heartbeats counts once in the timeout, not twice | A 70 ms delay of a heartbeat raises the timeout to 250 ms, not 340 (calculated) |

With a 500 ms promise, Frankfurt's candidate began the ordinary vote just before Seoul's suspicion arrived, and a pause took 753 ms, not 538.
It now waits for the fast ballot, unless a second replica is known to have failed.

**The kill still misses its target in Tokyo and Virginia.** Linux frees a killed process's memory before it closes the sockets. For 300 MB that took
92 and 161 ms in small pages, and 13 and 24 ms in huge ones. A loaded replica has about 185 MB of small pages, mostly in malloc's arenas.

| Option | Verdict |
|---|---|
| `glibc.malloc.hugetlb=1` | 168 MB remain |
| `-XX:TrimNativeHeapInterval=5000` | 139 MB remain, although that run mapped a class archive that was 42 MB larger. Not adopted, as its effect on latency is unmeasured |
| A second process that shares the address space, so that the sockets close first | Not built. It needs a raw `clone`, and would keep the heap if it outlived the replica |

## Busy hosts

Nine replicas, the load process and four busy loops on 8 cores, at 20,000 a second with 0.1% loss, had three elections in the 31 s after their first.
Each replica stalled for 300 to 600 ms every few seconds, and for up to 2 s. All three were won in ordinary votes, and one followed a handoff, so the
leader's own earlier gaps could not prevent them. But the followers had stalled alike just before each long stall.

A replica's own stalls now lengthen both its suspicion and its pre-vote. Stalls up to 90 ms change nothing; on 32 cores, only starting replicas had longer ones.
The price is that a silent leader can stay for 3 s on such hosts.

| Run on 8 cores, 20,000 a second, 0.1% of loopback packets dropped by iptables | Elections after the first |
|---|---|
| Before: four cold starts, four busy loops | 3, 0, 0, 0 |
| With an earlier allowance of four times the stall: three cold starts, on a machine with more steal time | 0, 0, 0 |
| 30 minutes, two busy loops: `follow-the-sun.yaml` three times, with 60 s of everyday load | 0. One handoff for each phase, and four followers were marked slow |

## Trimming the native heap

Nine replicas on 8 cores served 10,000 a second for a minute, and were then killed in turn. The runs are void as latency measurements.
A second run with trimming is left out, because another job shared its machine.

| `-XX:TrimNativeHeapInterval` | Small pages (MB) | From SIGKILL to a socket's close, median (ms) | Write p99; p99.9 (ms) |
|---|---|---|---|
| Off, two runs | 142, 146 | 32, 36 | 53, 50; 67, 61 |
| 5000 | 107 | 28 | 56; 71 |

A trim took 7 ms at the median, and up to 95 ms. Rejected: it saves about 6 ms once for each kill, and may cost milliseconds in every sale.

## The exact rules of both elections

These rules were in the manual until its protocol page was rewritten to teach. They describe release 0.1.0.

- A replica withholds its vote for 1 s after its own start and, while its `leases` setting is on, for one lease after a leader's message.
  Stalls prolong that on the capped clock. So after 1 s without a leader, or a stall of its own, it makes no more promises, and votes once both its monotonic clocks and a peer's heartbeats show another 3 s.
- It never votes in the term in which it started, so votes need not be stored.
- A candidate needs a pre-vote from `e` replicas before it raises its term. A pre-vote changes no
  state, and is granted after 0.6 s without a leader. The best candidate asks after 0.7 s.
- A voter answers an early request when its withholding ends.
- A candidate that has suspected its leader skips one term, whose votes a fast ballot may be spending.
- Of the voters in contact with `e` healthy replicas, the one with the most up-to-date log campaigns
  first; of equal logs, the one nearest to the last leader. The next waits 1.3 s longer, and each
  further one another 0.3 s. Heartbeats name the best candidate that their sender knows, so two that
  cannot reach each other agree on the order.
- The wait also counts from when a replica reached `e` healthy ones, plus a round trip and 0.2 s for the others to report the same, unless it outranks all peers.
  Without a leader, a loss of contact of under 3 s suspends it and does not restart it.
- A peer has stalled if two of its replies were 0.5 to 6 s apart. That counts for twice as long plus 0.5 s, up to 6 s, and only at a replica that has no leader and has lacked contact with `e` in the last second.
  Such a peer keeps its rank and counts among the `e`. Twice the longest stall is added to each rank's wait, a pre-vote's validity and an election's timeout.
- Of equal logs, that of a replica which has itself stalled in the last 3 s ranks last.
- A candidate that a better one asks for a pre-vote delays its own vote by a round trip and 0.2 s, once for each peer and term.
- The wait begins again with each new term, and each failed election adds 0.5 s to it, up to 2 s. A candidate also waits until 1 s after its own vote is durable.
- A replica yields the election to `e` others if it has just stepped down, counts as slow for a backlog, or its disk writes take
  100 ms longer than twice theirs. It campaigns only after 3 s without a leader, if no electable peer has all of its log.
- Bytes of an unfinished message count as a leader's message while its heartbeats say that it leads, and the follower replies to them.

| Step | Rule |
|---|---|
| Suspicion | A voter suspects its leader when the leader's data stream has closed; the nearest follower also needs a failed reconnection. It also does so after the silence timeout. A heartbeat reports the suspicion at once. It ends with a leader's message, a new term, or 1 s of silence |
| Handoff | While the log ends in a handoff, the suspect is its target, and gets one round trip more |
| Start | A replica that has enough suspicions, none older than 250 ms, votes for the best log among them in the next term, and sends that vote to all. A ballot names the term, the candidate, its last entry and every boot id. Other replicas join the ballot that they receive |
| Enough | N - 1. Or `e`, if another voter's stream has closed, it has not replied for 250 ms, its round trip is 500 ms or more, or its suspicion is overdue: after 350 ms plus a round trip, and at least 500 ms |
| Vote | It needs every condition of an ordinary vote but the end of the withholding, and the boot ids that the voter knows. It spends the term's one vote, is sent once the term is durable, and says whether its sender still withholds |
| Win | The candidate needs N - 1 votes for one ballot, or `e` that withhold nothing. It appends nothing before |
| Fallback | Without N - 1 available voters, `e` votes of any kind count as a pre-vote. The ordinary vote begins when the candidate's withholding ends |
| Retry | If a follower has received a later entry than the ballot's, the suspected leader is alive. Unless the ballot can still win, it starts a ballot for itself in the next term |
| Failure | A fast term neither ends the withholding nor delays the ordinary election, and its votes never count there |

A gateway resends its writes to the candidate as soon as it has voted, in either kind of election. A replica that may be about
to win keeps them outside its log. It sends the first 256 with its first entry, and twice as many in each further step.
