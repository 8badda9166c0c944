# HANG-16: the Java client abandons a large response at every replica

Found by an independent tester of the clients (a model).

## Symptom

A `readLog` of 1.7 MB timed out on a healthy cluster at 10 and 100 Mbit/s, after the client had received about 11 copies.

## Cause

Only a complete response ended a silence, and the probe's response waited behind the large one. The client moved the request and ignored its response, at each replica in turn. A large request had the same loop, and the 8 s limit on an attempt ignored progress too.

## Fix

- Each transport reports the bytes of an incomplete response, and they end the silence.
- No attempt expires while a response is arriving on its connection.
- Requests of 32 KiB or more lengthen the next probe's allowed silence as at 4 Mbit/s, within the 4 s.
- A stall moves a call once, so a call that causes stalls cannot circulate.

Accepting the response of any attempt was rejected by reasoning: the copies would still share the slow link.

## Cost

After a large request, leaving a silent replica takes up to 4 s. A call that meets a second stalled replica waits for the liveness timeout.

## Tests

The four cases of `LargeMessageTest` failed on the old code. They cover both gRPC transports; the HTTP report has no test of its own.

On real processes, `large_response_never_completes.py` passes at 10 Mbit/s.

## Slow feed pages and slow uploads

An independent tester of clients (a model) showed that a `ChangeFeed` never advanced if a page took over 5 s: its stream did not observe inbound bytes. Uploads well below 4 Mbit/s still circulated, because every attempt had the same limits.

- A page that is arriving is no stall and no outage. It has its own timeout of 5 s, which doubles on each expiry until the feed has caught up. Waiting without a limit was rejected by reasoning: it would keep the feed at a replica whose own link is slow.
- After a lost attempt, silence does not end a large request's attempt for as long as 250 kbit/s would need, doubled for each further loss. Other calls still leave the replica.

The first version failed over HTTP on real processes, in both directions. The page outlasted the client timeout, so the poller now restarts with one entry and doubles its limit while pages are fast.
Probes overtook the upload on another socket, so the 8 s limit on an attempt ended it. That limit now allows for the upload too.

Three new tests in `LargeMessageTest` and one in `HttpTransportTest` failed without their fixes. `feed_never_advances_on_slow_link.py` and `upload_circulates_on_slow_link.py` fail on the old code and pass now; so do copies of them over HTTP on the new code.
The tester's `FeedProgress.java` was missing from the repository, and was rewritten from its script.

Cost: the first slow page arrives after up to three times its transfer time. A large request whose second replica is silent too waits 32 ms for each kB, or until its timeout.
By reading, over HTTP a single entry that outlasts the client timeout is requested indefinitely, without `feed_unavailable`.

## Regressions of the fix for slow transfers

An independent tester of the clients' fixes (a model) found two.

- An HTTP `ChangeFeed` reported no outage, because the partial response of any probe counted as progress of its page. Only the bytes of a `ReadLog` response count now. `HttpTransportTest.bytesOfAnotherResponseAreNoProgressOfAPage` failed without that.
- A write of 440 kB whose replica was killed waited 14 s at a second, paused one. A request now stays at a silent replica only after two lost attempts, as the cluster tolerates two failures. That costs a slow upload one more abandoned attempt. `LargeMessageTest.largeRequestLeavesTwoFailedReplicasWithinTenSeconds` failed without it.

## Copies of an upload on a shared uplink

An independent tester of the embedding and client fixes (a model) found that this extra attempt was a regression. A map of 342 kB needs 5.5 s at 500 kbit/s, but was `unknown` after 15 s.
Abandoned uploads continue, so three copies shared the uplink. The earlier script gave each connection its own bandwidth.

Both earlier rules guessed from a count of losses whether a silence was a slow upload or a failed replica, and no count suits both. The client now observes it.

- A probe precedes a large request. Its response shows that the connection worked when the upload began.
- If that connection then falls silent, `UploadProbe` probes the replica on a separate one. Each ready response lets the upload stay for 4 s more, up to 32 ms for each kB. Other calls still leave.
- Without that evidence the earlier rules apply unchanged.

Closing an abandoned attempt's connection was rejected by reasoning: the kernel still sends what it has buffered.

`LargeMessageTest.slowUploadToALiveReplicaIsSentOnce` failed without the fix. Two further tests check that an upload leaves a paused replica and a silent connection.
`upload_fails_on_shared_uplink.py` now sends one copy at 280, 500 and 1,000 kbit/s. The other four scripts of this bug in `cases.txt` still pass.

Cost: a status request for a large request, and a further connection until 6 s after a slow upload. If only the upload's connection falls silent after it has begun, or only the path to that replica is slow, the request waits up to 32 ms for each kB, or until its timeout.
