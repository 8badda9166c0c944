# OTHER-477: a web page could not name its cluster

Found by an independent tester (a model), with a preflight request to a real replica. No browser was run.

The preflight response did not allow the header `sunlog-cluster-id`, so a browser would refuse each request of a page in `cors_origins` that sets it. `Cors` now lists it.

The test is `CorsTest`.
