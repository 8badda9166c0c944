# Evicting a batch that is partly in the log

**Lead.** A review (a model) suspected `ProposalQueue.evictProposals`. A leader that appends a batch in slices puts it back at the head of its queue, and an eviction starts there.
The rest of the batch could then be lost, repeated, or taken for a duplicate.

**Result.** The eviction does happen, and costs one resend. No code changed.

| Suspicion | Why it does not hold |
|---|---|
| The resend counts as a duplicate | `AppendedBatches` records a batch only with its last slice |
| The resend repeats the first slices | The queue holds the whole batch. The progress is in `BatchSlicer`, which an eviction does not touch |
| The slicer has forgotten the batch, or a grant splits the resend | Its commands enter the log again, and the sessions suppress them, as after any failover |
| The gateway does not resend | It keeps a batch until every command has an outcome, and its timeout is `unknown`, never a failure |
| A batch without a gateway is never resent | Only scheduled commands have no gateway, and they are not sliced |

Keeping the partly appended batch would save that resend, but needs the queue to know the slicer. While commands are slow enough for most slicing, the queue is reordered instead of evicted.

**Tests.** `ProposalQueueTest` evicts such a batch and keeps one, and finds each command appended once and in order. It passed at once.
`SlowCommandTest.slicedBatchIsAppendedOnceAndInOrderDespiteResends` covers the resends of a gateway.
