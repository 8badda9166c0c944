# OTHER-487: a drain drops the requests of paused connections

Found by an independent tester (a model) of the [CPU budgets](cpu-budgets-at-the-edge.md), which caused it.

**Symptom.** Sixty connections of a token with 100 requests a second each read a seat map, and then a seat. SIGTERM followed 0.2 s later. In two runs, 35 and 39 of the seat reads ended with a closed connection. With an unlimited token all were answered.

**Cause.** A pause lasts up to 30 s, and the drain waits only for the requests that it has read.

**Fix.** The start of a replica's or gateway's drain ends all pauses within 250 ms, and no new one begins. Waiting for the pauses instead would exceed the drain's 10 s. A connection whose excess requests without a token were ignored now closes at its next input, whether or not it is paused.

**Cost.** A flood is not slowed during the drain, which takes about 1.5 s.

**Test.** `InputThrottleTest`.
