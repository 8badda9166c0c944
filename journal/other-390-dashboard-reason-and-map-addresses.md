# OTHER-390: the dashboard names the wrong region, and a slash ends the seat map

Found by an independent tester in Chromium (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A move to Frankfurt had the reason "70% of the demand in tokyo" | The page named the region with the most operations, but a write gains more than a read | It gives the new leader's region's shares of writes and of reads, and none for a manual move or an idle cluster |
| An address with a final slash ended the map, and one without a scheme gave a JSON error | Addresses were concatenated as typed, and every `invalid` was final | They are normalized, and `not_found` selects the next replica |
| "Live" lasted 6 s after the source stopped | It ended only with the connection | It ends after 3 s, one missed heartbeat |
| A paused first replica cost 12 s; the map blinked in an outage | It got both a stale read and a stream; sections were cleared before the states arrived | A timeout selects the next replica; both are drawn together |
| A new `#token` needed a reload; the legend broke within its items | | The page reloads itself; items wrap whole |

The banner of a replica that does not answer began with the browser's error. It now says what failed, and has that text in parentheses.

The map showed no cancellation, which the stream does not carry. It now reads the event without its sections, as a stale read, with each snapshot and every 30 s: 3,300 reads a second for 100,000 maps. A field in the stream would show it at once, but is a new feature of the API.
`SeatMapPageTest.showsThatTheEventIsCancelled` and `openPageShowsALaterCancellation` test it.

The diagnosis advised about links for half a second after a kill or a restart, as distant peers notice that later than near ones. It now does so only once the reports have disagreed for 1 s (`FailedLinks`), so the advice on a real cut comes that much later.
The shown quorum alternated between equally near followers. Delays within 2 ms plus 10% of the quorum's last one now count as equal, and the leader and then the first in the configuration is shown. A difference right at that margin can still alternate, as the page keeps no state. `IncidentReportTest` has both.

**Tests.** `DashboardTest.reasonOfAMoveNamesTheDemandAtTheNewLeader`, `DashboardTest.pageFollowsTheClusterFromItsStartToItsEnd` and `SeatMapPageTest.skipsAWrongPathAndAcceptsAnAddressAsAnAddressBarShowsIt`.
