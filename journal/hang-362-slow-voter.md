# HANG-362: one needed voter with a slow disk made elections fail

A tester (a model) found it on real processes. With Tokyo killed and one voter whose writes took 3 s, writes resumed after 43 to 46 s, and with 4 s not within 60 s.

**Cause.** A vote waits for the write in progress and then for its own. The candidate's timeout ended at about 3.2 s, and its next term discarded the vote just before it arrived. The pre-vote for that term needs no disk, so the slow voter granted it at once.
A disk also counts as stalled after 1.5 s, and its replica then refused requests and was left out of every candidate's count.

## Options

| Option | Verdict |
|---|---|
| Add twice the needed voters' mean write time to the timeout | Not built. The mean moves by a sixteenth for each write, so it takes a minute to follow such a disk |
| Raise the backoff's cap | Not built. Five failures already take over 10 s, and the long timeout would outlast its cause |
| Start no term while heartbeats show too few replicas with the present one on disk | Not built. They do not show whether a fast replica has refused its vote, which makes the slow one needed |
| **Chosen:** a replica grants and starts no pre-vote until its last vote has been durable for 0.5 s | If that voter is needed, no new term can start before its vote has counted. If not, it delays nothing |

That rule replaces the refusal of a stalled disk: such a replica now votes, and a hung one costs one term. While there is no leader, candidates count it. With a leader they do not, so no handoff or resignation rests on it. Fast ballots still omit it.
Only the times of requests changed. The models allow an election at any time, and send no vote before its term is durable, so they cover this.

## Result

Simulated seconds until six gateways had a write, with Tokyo killed:

| One write | 0.1.0, two seeds | Now, four seeds |
|---|---|---|
| 1.5 s | 6.5, 8.7 | 3.3 to 4.1 |
| 3 s | 28, 46 | 4.9 to 7.2 |
| 4 s | None in 60 | 6.1 to 8.2 |
| 9 s, three seeds | Not run | 17 to 20 |

Each took one term. A vote must be on its disk, behind the write in progress, so writes of over about 4.5 s exceed the 10 s.
If all disks are that slow, the candidate's own write precedes the voters', and an election takes about four writes. With 5 to 7 s on all of eight, one run had no leader after 50 s, as candidates preempt each other before they ask for votes.

**Test:** `NeededDiskTest.electionWaitsForTheVoteOfASlowDisk`.

The case of all disks is part of the known issue HANG-377. `NeededDiskTest.writesResumeAlthoughAWriteOfEveryDiskTakesFourSeconds` is expected to fail, and no fix was attempted.
