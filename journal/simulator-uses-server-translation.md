# The simulator uses the server's translation package

The simulator drives the inventory, which knows only its own byte encoding, and hands the history to
the checker, which knows only the API's messages. Something must translate between the two.

| Option | Against |
|---|---|
| A second translation in the simulator | About 800 lines written twice, and the real one goes unsimulated |
| The inventory speaks the API's messages | The log format would follow the public API, and every conflict test would parse protobuf |
| The simulator depends on `io.sunlog.server.translation` (chosen) | One more module dependency than was planned |

That package has no sockets or threads, and `ArchitectureTest` allows the simulator no other part of
the server.
