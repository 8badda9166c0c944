# CHECK-6: a test lost a stopped replica's port

**Found by** CI, which failed on a commit that had passed before.

**How it showed.** `JavaScriptCheckoutTest` restarted its replicas, and one could not listen on port 32949: `Address already in use`.

**Cause.** `LoopbackAddresses` took ports from the ephemeral range, and released them. Until a replica bound its port, and while it was stopped, any outgoing connection or listener on port 0 could take it. Modules test in parallel. The tests of `node`, `server` and both examples had this race, and so had the launcher's training run. `ClientTransportsTest` had a copy of it.

**Fix.** The ports come from 61000 to 65535, above the ephemeral range and apart from those of `sunlog cluster up`. That alone would let two JVMs select one port, so each port is reserved by a UDP socket, which needs no cleanup after a crash. `ClientTransportsTest` and `TestDeployment` use the same search.

**Rejected.** Retrying the bind: the other socket can live for minutes. Keeping the TCP socket open: the replica could not bind it.

**Cost.** Up to 256 descriptors in a test's JVM.

**Test.** `LoopbackAddressesTest`. Both tests fail without the fix.
