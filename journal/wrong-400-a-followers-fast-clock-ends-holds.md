# WRONG-400: after an outage, one follower's fast clock ended holds early

**Found by** an independent tester of the core (a model), on five and nine processes with a preloaded clock.

**Symptom.** One follower ran 10% fast, and alone outlasted an outage of 40 s. It never led, and a hold of 75 s ended after 71.3 s.

**Cause.** [Without a leader](wrong-10-log-time-on-an-idle-log.md), a restarted replica adopted the log time of any one peer. A lone replica has no peer that disproves its gain, and a new start's comparison begins at the present difference.

## Options

| Option | Result |
|---|---|
| Adopt only a leader's time | Fails `logTimeSurvivesOnOneFollower`: on an idle log, a hold regains all its time when the winner has just restarted |
| Adopt only what `f + 1` peers report | The same for three replicas, where the third is the dead leader |
| Discount a follower's time by 10% | Covers no faster clock, and makes every such hold late |
| Adopt the peer's confirmed log time | The first reply of a restarted replica confirms any gain |
| **One peer's time as of its last leader's message, or the time that `f + 1` peers report** | Chosen. Replies already have that silence, up to 1 s, so no message changes |

An adopted time counts among the `f + 1`. That is safe, as each is bounded by a leader's time or by `f + 1` earlier reports.

**Cost.** If at most `f` replicas run through an outage of over a second, and a restarted one wins, log time continues from the last entry, as after a restart of all. Holds then end late.

**Tests.** `LogTimeTest.fastFollowerThatOutlastsAnOutageAloneShortensNoHold`, and `outageThatTwoReplicasOutlastUsesUpAHoldsTime` for the other rule.
