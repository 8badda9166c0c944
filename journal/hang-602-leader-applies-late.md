# HANG-602: a leader with slow loads answered none of its own clients

**Found by** the [large campaign](large-campaign-of-outages.md) (seeds 602020702 and 602020853). Seed 446100592 of an earlier commit had the same symptom.

**Symptom.** A leader's disk takes 100 to 300 ms, and its events do not fit in memory. Every other replica answered writes, and the leader none, for as long as the load lasted.

**Cause.** Its entries waited for loads, so it applied them over 5 s late. A follower takes a proxy then. A leader has none, and handed off only for a stalled disk or a full backlog.

**Fix.** It hands off once a committed entry has waited 3 s, if its own clients send requests. The successor must be serving, so a load or command that delays all replicas moves no leader.
The first version did not look at the clients, and moved the leader of a test of cold writes, which answered none itself.

**Test.** `CombinedOutageTest.leaderWhoseLoadsAreSlowAnswersItsOwnClients`, which had no write in 40 s. No campaign has run with this fix.

## A leader without clients

Seed 602030714 seemed to be a follower with a slow disk that left its proxy too early. Its full trace shows that the follower was current, and proposed its write six times. The leader had a disk of 0.6 s, applied an election's backlog 10 s late, and appended nothing meanwhile, as its append window counts unapplied commands.
It had no clients of its own, so it did not hand off. The other gateways had merely been answered before the window filled.

**Fix.** A full append window counts like the leader's own clients. The seed's writes resume after 6.2 s instead of 12.8 s.

**Test.** `CombinedOutageTest.leaderWhoseLoadsAreSlowDoesNotStopTheWritesOfItsPeers`. Without the fix a peer's write times out, and its retry succeeds after 6.7 s.
