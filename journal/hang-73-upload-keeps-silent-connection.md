# HANG-73: an upload keeps other calls on a silent connection

Found by an independent tester of the clients (a model). A regression of the last fix of HANG-16.

## Symptom

One connection fell silent during a `CreateEvent` of 590 kB. With one endpoint, or several connections for each replica, sales stayed on it for 15 s.
The upload timed out without a retry.

## Cause

One decision, whether to close the link, served two questions: whether the upload may continue, and whether other calls may use the connection.
A probe on another connection shows that the replica works, but not that the upload's connection does.

## Fix

- A silent link is replaced at its timeout, with or without an upload. It then drains: it stays open only for its uploads, and all other calls are retried.
- The client cannot distinguish a slow upload from a lost one, so it hedges. At 80% of the client timeout it sends the request again, and accepts either response.

An earlier hedge was rejected by reasoning: the copy halves a shared uplink, which was the previous regression.

## Cost

A further connection during a slow upload. On a shared uplink, an upload that needs over about 90% of the client timeout now times out.
A lost upload is retried only after 12 s of the default 15 s, and times out if its copy needs over 3 s.

## Tests

`LargeMessageTest.smallRequestsLeaveAConnectionThatFallsSilentDuringAnUpload` and `uploadOnAConnectionThatFallsSilentSucceedsWithinItsTimeout` failed on the old code.
`uploadOnAConnectionThatFallsSilentSucceedsWithinTenSeconds` shows the wait of 12 s, and is expected to fail.
`firstAttemptOfAHedgedUploadCompletesIt` checks that the hedge does not discard a slow upload. The script is `upload_keeps_silent_connection.py`.
