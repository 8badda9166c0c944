# HANG-802: after the GOAWAY for cancelled calls, a large response was cut off

Found by an independent tester of the clients (a model), on real processes. It was a cost of [HANG-170's fix](hang-170-cancelled-backlog.md), so no release has it.

**Symptom.** A range of 100,000 seats was under way when 1,100 other calls of its connection were cancelled. It stalled, and the connection closed after 10 s, although the manual says that started calls are answered.

**Cause.** `CancelledBacklog` dropped all further input, and so the window updates too.

**Fix.** `WindowUpdateFilter` reads only the frames' headers, and passes the window updates of the connection and the started streams. The tester's range is now answered in 0.1 s.

The filter must start at a frame's first byte. The handler is attached in the middle of a read, and Netty does not tell where its frame ends. So the decoder first gets single bytes, until it reports a frame of a call. After 32 KiB without one, everything is dropped as before.
Following the frames from the connection's start would cost every connection. Exempting a connection with a blocked response would miss a response that comes later. Neither was built.

A retry storm still ends with its excess: one run of `frames 8`, [as before](edge-under-load.md#retry-storms), answered 0, 28,151, 35,306 and 20,395 in the first four seconds after it.

**Tests.** `ExpiredUnaryCallTest.startedCallGetsItsWindowUpdatesAfterTheBacklogIsDropped`, which got 65,535 bytes without the fix, and `WindowUpdateFilterTest`.
