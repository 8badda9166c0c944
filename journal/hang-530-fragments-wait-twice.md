# HANG-530: a restarted voter waited twice before it fetched fragments

**Found by** the model that fixed [WRONG-491](wrong-491-a-partitioned-followers-gain-is-adopted.md). That fix's message shifted the simulator's random delays, and `BlackHoleTest.voterThatIsFarBehindFetchesTheCommittedEntriesFromOtherPeers` failed. My first guess was that the message had caused it, but other seeds failed without it too.

**Symptom.** A needed voter restarts far behind, and the only longer log is behind a link that carries only small messages. Writes did not resume within 10 s.

**Cause.** The voter first catches up from the other peers. Each entry from them restarted the 2.5 s before its first [fragment](hang-361-holder-behind-a-black-hole.md), although it had waited that long already. So it finished at about 9 s, when the holder's backoff ends, and the holder could win again.

**Fix.** Once a fragment has been requested in a wait, other progress delays the next one only by the 1 s of an ordinary request's timeout.

| The same scenario | Seeds without a write in 10 s | Simulated seconds of the others |
|---|---|---|
| Without the new message | 15 of 40 | 9.1 to 9.9 |
| With it | 18 of 40 | 9.1 to 9.9 |
| With it and the fix | 11 of 60 | 7.6 to 9.4 |

**What remains.** One of the 11 seeds was traced. The test's limits allow 384 bytes in flight, so each of the 19 entries after the snapshot took a round trip of 180 ms, which is HANG-21. The catch-up also spends 1.6 s on the holder itself, as that is the nearest source; skipping it was not tried.
A [review](review-of-the-last-losses-and-replaced-tests.md) found that it is not only HANG-21, and added `writesResumeAlthoughTheVoterNeedsAShortCatchUpBeforeTheFragments`, which is expected to fail.

**Test.** The scenario above, which fails without the fix.

## The catch-up (fixed)

The voter's catch-up and its fragments ran in series. But the other six need not wait for it: if they have the holder's entry, the voter can vote for them with any log. They already asked for the tail, and now fetch fragments too.

| Attempt | Simulated seconds |
|---|---|
| None | 12.1 |
| The voter starts its catch-up without the delay of 1.5 s, and that does not restart the fragments' delay | 12.1. It gained 0.6 s, as a new term discarded a chunk in flight, and the holder still won again. It also made HANG-261 worse |
| **Chosen:** every voter that fetches a tail may fetch fragments | 5.6, in six seeds, however far behind the voter is |

The fix removes a condition. Its cost is up to seven fragments in flight from one holder, instead of one; each has its own connection. The models already let any replica copy a better log.

**Test.** `writesResumeAlthoughTheVoterNeedsAShortCatchUpBeforeTheFragments`.
