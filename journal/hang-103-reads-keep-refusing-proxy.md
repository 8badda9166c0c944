# HANG-103: answered reads keep a gateway at a proxy that refuses its writes

**Found by** an independent tester of the fix of HANG-95 (a model), with `reads_keep_refusing_proxy.py`.

**How it showed.** Under HANG-95's faults, with six readers at the gateway, it kept its proxy for all 30 s of two runs. The longest write gaps were 20.8 and 9.4 s. The control had no refusal, so it proves little.

**Cause.** Any answer, a read's too, restarts the 2.5 s of refusals after which `Router` leaves a proxy. A refusal also does not count while an earlier batch is pending there.

**Open.** No fix was tried. One would count the refusals of writes separately.

**Test.** `ProxyFallbackTest.gatewayLeavesAProxyThatAnswersOnlyReads` is expected to fail.
