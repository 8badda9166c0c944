# The log id, epochs and the permission to bootstrap

**Problem.** Six known issues (two rows of WRONG-55, WRONG-56, HANG-101, HANG-102, HANG-104) had two causes. An empty disk copied a formation id, a term, marks and a cluster version from whichever peer it met first,
and `FormationGuard` (239 lines, two timers, majority counts) then guessed when to give them up. And a lost id became a wildcard that matched every log, while generations were ordered by a number that any log can reach.

## Decisions

| Rule | Why |
|---|---|
| An empty disk has no epoch, and takes nothing from a peer that has one | Nothing has to be undone, so HANG-101, 102 and 104 have no state to live in |
| It enters an epoch for which it voted, or one that has a leader | A leader proves an election quorum in that epoch. That needs no timer and no count |
| Only a named ancestor is fenced at once | An unrelated directory cannot stop a voter (WRONG-56) |
| Data without an epoch draws a new one | It is unrelated to all, where the wildcard was related to all (WRONG-55). The price: a replica that loses its log segments and the file `epoch` needs an operator to empty it |
| The epoch id is a hash of the term and all boot ids | Each voter computes it from the vote request, so no message changes |

The epoch alone gives the safety. The log id adds an early, clear refusal, and the permission keeps nine unmounted volumes from forming an empty cluster.

## Options that were rejected

| Option | Why not |
|---|---|
| A permission for every configuration | A program that follows the earlier embedding guide starts on empty directories and expects a cluster. Its first start and the loss of all its disks are the same input. So a configuration without `log_id` derives one from `cluster_id`, and behaves as before |
| Consuming the permission when a disk enters the epoch | A crash before an election quorum are voters leaves a cluster that can neither elect nor bootstrap (`CONSUMED_ON_ENTRY`, 7 states). It is consumed when that quorum exists |
| Making the bootstrap's voters voters at once | After a restore, seven of the eight empty logs could elect each other |
| The permission as a key of the configuration | It cannot be consumed |
| `init` writing the permission only in its first run | A second run to correct an address would deliver none. It always writes it, and a running replica deletes the copy |
| `restore` drawing the log id | It runs on one machine, and cannot tell the others. It takes the configuration's, and the bootstrap draws the epoch |
| Storing only the term of the last vote, as before | A vote in a failed recovery then admits the disk to any earlier-numbered epoch, and siblings now have equal terms |
| A hash chain over entries | It would replace `EpochGuard` (190 lines) only in part: an empty disk has no hash, and a recovery must still fence a log that is its prefix. Every entry format, the snapshot and all old logs would change. It was not built. It would close the remainder below |

## Logs without an id

cffc894 and e15b2a44 stored no random value. Three ways to give their logs one:

- An explicit adoption of each directory. It is a step for every user, and an embedded cluster has no command for it.
- The first leader draws an id, and later arrivals are fenced. A replica that starts a second late would need a new disk.
- An election by all replicas, when all are healthy voters. It costs one change of leader, once, and all replicas have taken part when the id exists. This was chosen. It keeps the epoch's term, so no other rule sees a new history.

**What remains.** Until all replicas have run this release together, two such logs with the same epoch term are the same to their replicas.
`LogIdentityTest.directoryOfAnotherLogOfCffc894IsFencedDuringTheUpgrade` shows it: the directory takes the other log's entries, and only an invariant of log time stops it.
It needs a directory of another log to be put in between the last start of the old release and that moment.

## What the model and the tests found

`models/identity.pml` has 10 variants that each remove a rule, and all fail. The rules hold in 50,273,231 states with two disk faults. Three faults did not finish.
The model was written after the first implementation, and found one fault in it, in 488,160 states: a disk without data returned to an earlier epoch on a delayed heartbeat, after it had discarded its vote for the later one. It now enters only later epochs.

Wrong guesses:

- A directory without a log id was at first refused under a configured one. The compatibility tests run a new `init` on old directories, as a user might. The epoch already protects them, so such a directory now takes the configured id.
- `PeerMarkMonitor` demanded that every reply repeat the heartbeat's mark. A disk without an epoch keeps none, by design, and counts for no quorum. The same monitor had rejected the earlier attempt at HANG-101.
- One test let a single directory of another epoch report a leader beside eight members. The old rules could leave that epoch again. No run produces that input, so the test now keeps that directory without a leader.
