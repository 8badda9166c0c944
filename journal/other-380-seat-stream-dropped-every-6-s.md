# OTHER-380: gRPC seat streams were dropped every 6 s, and a gateway's heartbeats were late

Found by an independent tester of the clients (a model).

## Symptom

On a healthy cluster, every gRPC seat stream of the Java client or a gateway reconnected every 6.3 s. At a gateway, 14 to 28% of an idle event's heartbeats came after over 3.1 s.

## Cause

The stream's silence timer restarted only at socket reads of 512 bytes, and updates are smaller.
A heartbeat was due when the reached barrier was 1.5 s newer than that of the last message. A gateway reaches barriers only with its upstream's heartbeats, 2 s apart, so an advance by one barrier waited for the next.

## Fix

Every update restarts the timer. A heartbeat is also due for any newly reached barrier once the last message is 1.5 s old, and a topic wakes its watchers at each barrier.
The suggested threshold of 1 s would have doubled a replica's heartbeats. After the fix, the longest of 388 gaps was 2.4 s.

## Tests

`SunlogGatewayTest.idleSeatStreamKeepsItsConnection`, `StreamHubTest.sendsAHeartbeatForABarrierThatTheSourceReachesLate` and `TopicTest.wakesItsFollowersAtEachBarrierWhileTheSourceIsSilent`.
