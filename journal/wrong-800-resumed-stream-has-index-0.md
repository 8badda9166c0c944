# WRONG-800: a resumed Java seat stream over HTTP reported index 0

Found by an independent tester of the clients (a model), on real processes.

**Symptom.** A stream that is opened with a `resume_token` on `Transport.HTTP` reported the index 0 until the event's next change. The seats' states were right.

**Cause.** A heartbeat over HTTP has no index, so `SeatStream` repeats the last one that it knows. That started at 0.

**Fix.** It starts at the index of the token.

**Test.** `ResumedSeatStreamTest`.
