# HANG-74: the Java client abandons a response that is still arriving

Found by an independent tester of the clients (a model). A remainder of HANG-16.

## Symptom

Over HTTP at 2 Mbit/s, a `readLog` of 2.7 MB was abandoned after 8 s at every replica. At 512 kbit/s, a `ChangeFeed` neither passed an entry of 1 MB nor threw.

## Cause

One flag of the link said that a response was arriving, and any other response cleared it, a probe's too. That is right only for a single stream.
Abandoned responses also continued to download, which slowed each retry.

## Fix

- HTTP and unary gRPC report the request id of the bytes, and each attempt's 8 s count from its own last bytes.
- The HTTP pool closes the socket of an abandoned request once that is 5 s old, even if bytes are arriving.
- A feed that leaves a replica cancels its pending page.

One timestamp for the link was rejected by reasoning: other responses would then keep a lost attempt pending indefinitely.

## Cost

A new socket for each abandoned download. An abandoned gRPC response still downloads to its end.

## Tests

`HttpTransportTest.arrivingResponseOutlastsTheAttemptTimeoutWhileProbesAreAnswered` and `closedPageSourceStopsTheDownloadOfItsPage` failed on the old code.
The scripts are `arriving_response_is_abandoned.py` and `http_feed_stalls_at_large_entry.py`.
