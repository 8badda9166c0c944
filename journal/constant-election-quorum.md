# Why the election quorum is constant

## Problem
The replication quorum `w` moves between 3 and 7 while the cluster runs. An election must intersect
every commit, including one made under a configuration that the candidate has never heard of.

## Options
| Option | For | Against |
|---|---|---|
| `e = N - w + 1`, following the configuration | At `w = 5` the cluster elects with 4 replicas down | Elections must know which configurations may be in force. A leader that shrinks to 3 beside two followers, while the other six elect with `e = 5`, loses commits. It needs joint election quorums, and the leader read rule's 3 confirmations would vary too. |
| `e = N - f`, constant (chosen) | Any 7 meet any 3, so no election reads the configuration at all | Three failures that include the leader stop writes |

The first option was not built here: the design that this project started from had modelled it and
found two stale reads, and the first user asks for elections of at least 7.

## What follows from the choice
- `Voter` and `Candidate` never look at `w` or `r`. The configuration matters only to the commit rule
  and to quorum reads, which is why changes need the cross-intersection of `w` and `r` and nothing
  else.
- With two replicas down an election is unanimous, and random timeouts would split it. Candidates
  are ranked by their logs, which the all-to-all heartbeats already carry.
- Votes are not stored. A restarted replica must skip its start term anyway, since an old disk could
  have forgotten a vote, and that rule makes `votedFor` redundant.
- Raising `w` is the one change that can hurt availability, because lowering it again takes a commit
  at the high value. `QuorumChanger` refuses to raise it past the healthy replicas, whatever the
  controller asks.
