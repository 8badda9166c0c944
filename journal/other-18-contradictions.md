# OTHER-18: contradictions between documents

Found by a reader of the promises, and tried by an independent tester of the box office (models). Each text now says what the system does.

| Id | Resolution |
|---|---|
| X1 | admin.proto lists `lease` |
| X2 | admin.proto names the complete feeds that `restart_safe` needs |
| X3 | The guarantees and the README list sections, blocks and exchanges, which add to the modelled size. Their results are in stored logs, and cannot change |
| X4 | Both ages are upper bounds; docs/protocol.md says how they relate |
| X5 | sunlog.proto says that the first read of each batch returns a token. The fields of `ResponseBatch` are never set, and say so |
| X6 | No change. The cited test sees the proxies in the 2 s before the leader steps down, and its load then continues through the election |
| X7 | A bug: WRONG-10 and WRONG-18 |
| X8 | docs/api.md links to the memory bound of the results |
| X9 | `next_index` is the next index kept. The error's message still calls it the first |
| X10 | The dashboard's static files need no token |
| X11 | Both are true; docs/local-cluster.md gives the reason |
| X12 | The lists in the `.proto` files are complete |
| X13 | A bug: WRONG-4 |

No test reads the documents.
