package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Sockets;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class RequestForwarderTest {
  @Test
  void refusalOfEitherEndsCredentialsMakesTheCallerFailOver() {
    for (Status status :
        List.of(Status.UNAUTHENTICATED, Status.UNAVAILABLE.withCause(new CertificateException()))) {
      Response refusal = Objects.requireNonNull(Sockets.findRefusal(status));

      assertThat(RequestForwarder.translateFailure(refusal))
          .extracting(Response::getOutcome, Response::getReason)
          .containsExactly(Outcome.OUTCOME_UNKNOWN, "no_leader");
    }
  }
}
