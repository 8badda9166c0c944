# HANG-170: plain gRPC stubs sustain an overload

**Partly fixed.** Answers resume when the excess ends, but there are none during it. **Found by** [a load test](single-requests.md#plain-grpc-stubs-hang-170), and confirmed by [an independent tester](independent-test-edge.md) (both models).

**Symptom.** Stubs with deadlines of 300 ms that retry at once got no answers above the capacity. With eight, there were none for over 8 s afterwards either.

**Cause.** A stub cancels a call at its deadline, which frees a stream for the next, so the limit of 4,096 streams does not limit the rate. The sockets fill with cancelled calls, of about 50 bytes each, and every new call expires behind them.
I had expected some costly step of ours. A profile of the collapse was flat instead: 95% of the loop's Java samples were in the frame decoder, with 28% for header decompression, and only about a quarter in our listener. A cancelled call cannot be made much cheaper while Netty decodes it.

**Fix.** After 1,024 calls were cancelled before their start, in consecutive polls, `CancelledBacklog` sends GOAWAY with the last stream that has started, and drops the connection's further input undecoded. Started calls are answered. gRPC repeats the later ones on a new connection, which is safe as none has run.
A connection with an open streaming call is exempt, since that needs its input.

| Option | Result, with half a core and eight imitated stubs, one run each |
|---|---|
| Unchanged | No answer in the 8 s after the excess |
| GOAWAY after 8,192, so that cancelling all open calls never triggers it | 0, 76, 3,350, 2,664 and 10,350 of 10,000 a second. Each new connection costs 8,192 decodings |
| After 1,024 | 0, 32,107, 36,063. Chosen |
| After 128 | 9,339, 38,344, 39,951. An ordinary pause of the server would replace connections |
| Refuse streams before the decoder | Not built. It is the only design that I see for answers during the excess, since a stub's queue must not stand. But stubs change the header table in their calls, so the filter must pass those changes on, and keep the flow control's count |

[The alternated runs](edge-under-load.md#retry-storms) have the result. The tool's imitated stub now follows a GOAWAY frame as grpc-java does: its old calls move to the new connection, and are not dropped.

**Cost.** A client that cancels 1,024 calls in a burst reconnects. A response that still needs a window update then stalled, until [HANG-802](hang-802-goaway-cuts-a-large-response.md) was fixed.

**Tests.** `ExpiredUnaryCallTest.longCancelledBacklogIsDroppedAndTheStartedCallIsAnswered` and `connectionWithAStreamingCallKeepsItsInput`.
`RetryStormTest.stubAtThreeTimesTheCapacityGetsMostOfTheCapacity` is still expected to fail. Its stub now reconnects after a GOAWAY frame, and has one exchange in a round instead of two; its load and its assertion are the same.
