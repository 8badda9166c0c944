# HANG-263: after a late election, a gateway sent its oldest writes first

**Found by** a campaign, and [scripted later](scripts-for-hang-261-and-263.md).

**Symptom.** The election waited 4.7 s for a restarted gateway, whose writes take 80% of its uplink. A write that followed the election was answered 12.0 s after the failure.

**Cause.** The gateway sent its 1.9 MB at once, oldest first. Those timed out on the link, the timeouts lowered its admission limit, and it refused new writes until the queue had drained.

**Fix.** `BacklogWindow`. If the route changes while the oldest request is over 2 s old, the gateway has no more writes in flight than it has had answered in a second, at least 32 KiB, and sends the newest first.
That is the existing `WorkLimit`, which remembers the rate before the outage for 10 s. The window ends once nothing is held, or after 5 s. The write is answered after 6.4 to 6.7 s, in four seeds.

| Option | Result |
|---|---|
| End the voter's wait of 4 s sooner | Not built: it widens LOSS-12 |
| A window after every election | Not built: it would slow the failover at the peak |
| A new leader starts with its smallest window after 2 s without timely commits | Built. HANG-260's runs were identical with and without it, since followers already see that congestion. Removed |

**Cost.** A failover of under 2 s is unchanged. After a longer one, a gateway without a recent rate doubles its window about once for each commit, which by arithmetic takes 5 commits to reach 600 kB. Its oldest writes are the ones that time out, and writes of one client can overtake each other, as they could at a congested leader.

**Test.** `LateElectionTest.restartedGatewayAnswersANewWriteSoonAfterALateElection`.
