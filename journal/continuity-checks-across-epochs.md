# Continuity checks across epochs

**Problem.** In one simulator seed, four pairs of replicas stayed disconnected for 18 s after all links had healed, and repeated their checks about 140 times without a reply. Writes continued through other peers.

**Cause.** A reopened stream carries no heartbeat until its sender has answered a check. A check was dropped if the sender's last heartbeat named another epoch. Two replicas that both entered a new epoch while their link was down therefore waited for each other for ever.
A bootstrap's second attempt did that in the seed. `recover` does it too: `DisasterRecoveryTest.survivorsThatEnterTheNewEpochApartReconnect` failed before the fix.

| Option | Verdict |
|---|---|
| Take the epoch from a heartbeat that awaits its check | It needs a second entry into `EpochGuard`, for a sender that may have been reverted |
| Answer checks from any epoch, and compare only the entries of the own one | Chosen. Such a peer knows no entry of the new epoch, like one that has heard nothing since a snapshot, which `LeaderContinuity` covers |

The first guess was `LeaderContinuity`, which also withholds replies. Neither replica led.
