# CRASH-354: concurrent reads of large events on disk end a replica

Found by an independent tester of the record (a model).

## Symptom
With a heap of 256 MiB, 12 callers each read one seat of another event of 46 MB. Two of three replicas ended with `OutOfMemoryError` within 25 s.

## Cause
`StateLoads` admitted 8 loads before an eviction, whatever their size. A prefetch asked whether there was room, but not for how much, and an entry loaded its events before it evicted others.

## Fix
Each of the three kinds of load reserves its modelled size in the `HeapAccount` first (heap-account.md). Queries wait in order of arrival until the earlier ones have been answered.

## Tests
`LoadReservationTest` and `HeapAccountTest`. The tester's 36 callers now get 1,393 answers in 21 s, and no replica ends.
