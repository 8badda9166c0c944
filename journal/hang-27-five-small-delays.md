# HANG-27: five delays that the journal had noted (three fixed)

## Found by
Earlier developers and an independent check (models), once or by reasoning. None has a script.

## Items
| Symptom and cause | Fix | Test |
|---|---|---|
| One idle connection's timeout reset a striped link | A connection without undelivered segments is replaced alone | `TransportTest.keepsADistantLinkWhoseIdleConnectionTimesOut` |
| A resent part of a split batch became another entry | The leader remembers the last 32,768 scopes of appended parts | `GrantBacklogTest.leaderDropsResentPartOfSplitBatchThatItHasAppended` |
| 4,096 due holds of a failed holder filled every list of due commands | The leader names the pending scopes, and the inventory skips up to 262,144 of their holds | `GrantBacklogTest.dueHoldsOfFailedHolderDelayNoExpiryOfAnotherEvent` |
| A reset turned a handoff into two elections | Not reproduced: 15 outages of 0.2 to 1.5 s each cost at most one | `LeaderReplacementTest.resetOfTheLinkToTheTargetCostsAHandoffAtMostOneElection` |
| A program that resolves a name before it builds a node keeps the JVM's cache of 30 s | Open. The JVM reads the limit once, and another resolver would bypass the program's name service | `HostNameCacheTest`, expected to fail |

## Cost
`StateMachine` has one more default method. Skipping holds scans them again every 100 ms while their scope is pending.

## The name cache, reconsidered
No code was tried. Changing the JVM's policy needs `--add-opens`, which is the program's choice like the property itself. Varying a name's case to miss the cache depends on an undocumented key, and on a resolver that ignores case.
