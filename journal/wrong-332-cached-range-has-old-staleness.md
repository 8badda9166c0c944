# WRONG-332: after a 304, a cache returns an old staleness and clock token

Found by a review against the HTTP specification (a model), by reasoning. The test below reproduces it in Chromium.

**Symptom.** A second `fetch` of an unchanged range returned the first body, with its `index`, `staleness_ms` and `clock_token`.

**Cause.** Ranges had `cache-control: private, no-cache` and a tag that covers only the states, but the rest of the body describes one request.

**Fix.** They have `no-store`, like every other answer. The tag and the 304 remain for a caller that sends `If-None-Match` itself, and so knows that its body is old.

| Other option | Result |
|---|---|
| `no-store` only for stale reads | Leaves the clock token, and a linearizable answer to a URL that permits staleness |
| A tag over the whole body | It would never match |
| Move the three fields to headers | Breaks every client |

**Cost.** A page that polls a range gets the compressed body each time, unless it sends the header. The replica reads the range in either case.

**Test.** `SeatMapPageTest.browserDoesNotReuseTheBodyOfAnUnchangedRange`.
