package io.sunlog.client;

import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;

/** Submits other callers' requests; see {@link SunlogClient#forwardRequest}. */
record Forwarder(Dispatcher dispatcher) {
  private static final WriteIdentity NO_IDENTITY = new WriteIdentity("", 0, 0);

  void forwardRequest(Request request, ResponseCallback callback) {
    if (ChangeFields.isChange(request) && WriteIdentity.readFrom(request).equals(NO_IDENTITY)) {
      new OperatorRequests(dispatcher, this::submitCall).submitWithNewClientId(request, callback);
    } else if (OperatorRequests.needsRecoveryToken(request)) {
      new OperatorRequests(dispatcher, this::submitCall).submitRecovery(request, callback);
    } else {
      submitCall(request, callback, 0);
    }
  }

  private void submitCall(Request request, ResponseCallback callback, long usedTimeoutNanos) {
    Call call = new Call(request, callback);
    call.usedTimeoutNanos = usedTimeoutNanos;
    dispatcher.submitCall(call);
  }
}
