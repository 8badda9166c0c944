# WRONG-702: after a return from a restored cluster, a feed skipped every sale

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** An operator restores a backup at a cluster's addresses, and later starts the original again. A Java client [follows both changes](cluster-identity-in-clients.md). Its open feed then returns nothing, throws nothing, and reports that it is caught up.

**Cause.** The feed continues at an index of the restored log, near 2.9 × 10^15. A log that has skipped a range recognizes such an index as a sibling's. The original has skipped none, so it sent empty pages.

| Option | Result |
|---|---|
| The client remembers the cluster id of its pages | It helps neither the TypeScript client nor a consumer with a saved index |
| `log_compacted` with `lost_after` 0 | The original does not know where the restore forked. A consumer that follows the guide would undo its whole export, even after a mere wrong address |
| **`invalid_argument`** | Chosen. The consumer stops with a message that names the cause |

**Fix.** A log without a restore or recovery refuses a `from` in the range in which those continue. The page's read barrier shows that no recovery has committed, so a lagging replica cannot refuse a valid index. Other indexes beyond the log still get empty pages.

**Test.** `FeedBoundsTest.logWithoutARestoreRefusesAnIndexOfARestoredOne`.
