# CHECK-4: changes to checks that nobody else had reviewed

Their author listed them. A developer (a model) who wrote none of them read each diff. None needed a restoration.

| Commit | Change | Verdict |
|---|---|---|
| 182f40dd | The audit's `double_sale` | As strict for whole refunds. The old rule kept one refund for each order, which is wrong with partial refunds and exchanges. An ownership now ends at the first change that freed that seat or has no answer, so a rejected refund no longer ends it. Comparing neighbours suffices, as the intervals are sorted by their start. The old test of a double sale remains |
| b965fe0f | `ArchitectureTest` exempts the scope lock | Narrow: one class, whose method calls a new test restricts to seven names. That test does not restrict constructors or fields; the class uses no clock, thread or I/O |
| e15b2a44 | `LauncherTest` pipes through `cat` | As strict, since `pipefail` keeps the exit code. The old test had a race |
| 54dc33c2 | `MessageCodecTest` builds its oversized heartbeat | Same assertion. The old input could be invalid in an earlier field |
| 4778bc8d | `ClientLoopTest` waits on a latch | Same three tasks and assertion. An exception in the last task no longer reaches the test, as with the other two |
| 88b004d2 | `NodeBuilderTest` uses the loopback constant | Equivalent |

## A term's end from a reply to an earlier start (part of CHECK-5)

`SnapshotOfferGate.recordTermEnd` ran outside the check of the boot id. A delayed reply to an earlier start could replace a term's end by an older position,
and the install then left a committed entry out of the feed. The call is now in `HeartbeatExchange.handleReply`, under that check.
`FeedHistoryTest.replyToAnEarlierStartDoesNotHideTheEndOfATerm` failed before the change.
