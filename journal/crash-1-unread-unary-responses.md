# CRASH-1: unread unary responses exhaust direct memory

Found by an independent tester of limits (a model), and by an independent tester of the data path (a model).

## Symptom

A slow gRPC client caused `OutOfMemoryError` for direct memory. The idle replica then refused reads until a restart, and reported ready.

## Cause

`ResponseSink.getUnsentBytes` defaulted to 0, which a unary call inherited. The `Error` left `ResultDispatcher.deliverResults`, which lost the results that it had taken and never subtracted their size.

## Fix

- Every gRPC frame is charged to the budget of crash-2-one-memory-budget.md until the socket has taken it. Frames above 1 KiB wait in the heap.
- The dispatcher keeps its queue and its count under any `Throwable`. A failure while a response is encoded closes that connection.

The first version counted with `AtomicLong`, which `ArchitectureTest` forbids in the core.

## Tests

`ClientMemoryBoundTest.unreadUnaryResponsesStayWithinTheBudget`, `failureToEncodeAnAnswerClosesOnlyItsConnection` and `ResultDispatcherTest.errorOfOneListenerLosesNoOtherResultAndNoCapacity` failed on the old code.

On real processes, `unread_unary_responses.py` and `unary_read_memory.py` pass.

## Cost

One more copy of each large frame; not measured.
