# WRONG-6: `isCaughtUp` is true on an old page

Found by an independent tester of the clients (a model).

## Symptom

A consumer that had not polled for 15 s was told that it had caught up, with 99 writes unread.

## Cause

A page was dated by its poll, although it may have waited in the prefetch queue or in the transport's buffers.

## Fix

A streamed page is dated by its arrival, and a polled one by its request. Once the queue has been full, or no page has arrived for 2.5 s, later pages keep the last reliable time. When such a page claims the end of the log and that time is 2.5 s old, the feed opens a new stream.

## Tests

`ChangeFeedTest.pageThatWaitedForTheStallTimeoutDoesNotMakeTheFeedCaughtUp`; it failed before the fix.

On real processes, `feed_is_caught_up_on_old_page.py` passes.

## Cost

One new connection after a consumer has fallen behind.

## What the first fix missed

An independent tester of the fix (a model) read the feed through a link slower than the log. Pages that were 20 s old arrived steadily, and so seemed new. The feed must now also have passed a commit index that its replica's status had within the last 5 s. `ChangeFeedTest.pageBeforeTheReplicasReportedCommitIndexDoesNotMakeTheFeedCaughtUp` shows it.
