# Nine replicas of 4 cores at their limit

The set-up is that of [the main job's table](where-the-time-goes.md#set-up). Three changes came from it:

| Finding | Change |
|---|---|
| The protocol and execution threads waited for a core as long as they ran | On up to 4 cores, client loops and background threads have a lower priority |
| A backlog's resent copies filled the leader's queue, whose evictions took 42% of its protocol thread | The queue ignores a copy of a proposal that it holds |
| A replay prefetched 256 events, and then waited several flushes for each of the others | The prefetch continues as loads complete |
