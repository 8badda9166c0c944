package io.sunlog.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.cli.CommandProcesses;
import io.sunlog.cli.Execution;
import io.sunlog.cli.SunlogCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs the commands against a scripted gRPC server. Messages are in protobuf text format. */
@Timeout(60)
class RemoteCommandsTest {

  private static final String OK = "outcome: OUTCOME_OK index: 2 ";
  private static final String IDENTITY = "client_id: 'c' sequence: 1 first_unanswered_sequence: 1 ";

  private final List<Request> requests = new CopyOnWriteArrayList<>();
  private final Queue<String> responses = new ConcurrentLinkedQueue<>();
  private volatile int readQuorum = 2;
  private Server server;

  @BeforeEach
  void startServer() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = NettyServerBuilder.forAddress(address).addService(new FakeService()).build().start();
  }

  @AfterEach
  void stopServer() {
    server.shutdownNow();
  }

  private Execution executeCommand(String arguments) {
    return executeArguments(arguments + " --endpoints 127.0.0.1:" + server.getPort());
  }

  @ParameterizedTest
  @ValueSource(strings = {"event open e", "seat get e 3", "controller pause", "status"})
  void succeedsAlthoughTheFirstRegionIsSilent(String arguments) throws IOException {
    try (var first = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        var second = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Execution execution =
          executeArguments(
              "%s --endpoints 127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
                  .formatted(
                      arguments, first.getLocalPort(), second.getLocalPort(), server.getPort()));

      assertThat(execution.error()).isEmpty();
      assertThat(execution.exitCode()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {OK, "outcome: OUTCOME_REJECTED reason: 'event_not_found'"})
  void interruptNamesAWriteUntilItsOutcomeIsPrinted(String response) {
    responses.add(response);
    CommandLine root = SunlogCommand.createCommandLine();
    CommandLine open = root.getSubcommands().get("event").getSubcommands().get("open");
    BooleanSupplier hasMessage =
        () ->
            open.getMixins().values().stream()
                .anyMatch(
                    mixin -> mixin instanceof RemoteOptions remote && remote.hasInterruptMessage());
    List<Boolean> statesAtOutput = new ArrayList<>();
    PrintWriter output =
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            statesAtOutput.add(hasMessage.getAsBoolean());
          }
        };

    root.setOut(output)
        .setErr(output)
        .execute("event", "open", "e", "--endpoints", "127.0.0.1:" + server.getPort());

    assertThat(statesAtOutput).containsExactly(true);
    assertThat(hasMessage.getAsBoolean()).isFalse();
  }

  @Test
  void failedLookupOfAResentBlockIsUnknown() {
    responses.add("outcome: OUTCOME_REJECTED reason: 'event_not_found'");

    Execution execution = executeCommand("seat block e --section s --client-id c --sequence 1");

    assertThat(execution.error()).startsWith("sunlog: unknown").contains("--from and --count");
  }

  @ParameterizedTest
  @ValueSource(strings = {"seat block e --section s", "seat block e --seats 1", "log"})
  void jsonHasOneLineForAFailure(String arguments) {
    responses.add("outcome: OUTCOME_INVALID reason: 'forbidden'");

    Execution execution = executeCommand(arguments + " --json");

    assertThat(execution.exitCode()).isOne();
    assertThat(execution.output()).hasLineCount(1).contains("\"reason\":\"forbidden\"");
  }

  @ParameterizedTest
  @CsvSource({
    "quorum set 3 --timeout 3, unknown, timeout",
    "leader move b --timeout 3, unknown, timeout",
    "seat block e --section typo, invalid, invalid_argument",
    "event create e --map absent.csv, invalid, invalid_argument",
    "log --limit 0, invalid, invalid_argument",
    "seat get e typo, invalid, invalid_argument"
  })
  void jsonHasOneLineForAFailureWithoutAResponse(String arguments, String outcome, String reason) {
    Execution execution = executeCommand(arguments + " --json");

    assertThat(execution.exitCode()).isNotZero();
    assertThat(execution.output())
        .hasLineCount(1)
        .startsWith("{\"outcome\":\"%s\",\"reason\":\"%s\"".formatted(outcome, reason));
  }

  @Test
  void statusWithoutAnyReplicaHasOneLineOfJson() throws Exception {
    String arguments = "status --json --endpoints 127.0.0.1:" + server.getPort();
    server.shutdownNow().awaitTermination();

    assertThat(executeArguments(arguments).output()).hasLineCount(1).contains("\"replicas\"");
  }

  @Test
  void logReadsNoEntryBeforeFrom() {
    assertThat(executeCommand("log --from 3 --event e").exitCode()).isZero();

    assertThat(requests)
        .extracting(Request::getReadLog)
        .containsExactly(
            ReadLogRequest.newBuilder()
                .setFrom(3)
                .setEvent("e")
                .setLimit(1)
                .setFeedVersion(2)
                .build());
  }

  @Test
  void logReportsTheCompactionThatOneReplicaAnswers() {
    responses.add("outcome: OUTCOME_INVALID reason: 'log_compacted' log_page { next_index: 9 }");

    Execution execution = executeCommand("log --from 1");

    assertThat(execution.exitCode()).isNotZero();
    assertThat(execution.error()).contains("log_compacted", "--from 9 prints the remaining");
  }

  @ParameterizedTest
  @ValueSource(strings = {"order list e --json", "status"})
  void failedWriteToStandardOutputFailsTheCommand(String command) {
    String[] arguments = (command + " --endpoints 127.0.0.1:" + server.getPort()).split(" ", -1);
    PrintStream originalOutput = System.out;
    PrintStream closedOutput = new PrintStream(OutputStream.nullOutputStream());
    closedOutput.close();
    StringWriter error = new StringWriter();
    System.setOut(closedOutput);
    try {
      assertThat(
              SunlogCommand.createCommandLine().setErr(new PrintWriter(error)).execute(arguments))
          .isOne();
    } finally {
      System.setOut(originalOutput);
    }

    assertThat(error.toString()).contains("the output is incomplete");
  }

  private static Execution executeArguments(String arguments) {
    Execution execution = Execution.executeCommand(arguments.split(" ", -1));
    return new Execution(
        execution.exitCode(), execution.output().strip(), execution.error().strip());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          event create e --section a:20:10 --closed | create_event {ID event_id: 'e' sections {name: 'a' seats: 20 row_length: 10} on_sale: false}
          event add-sections e --section b:5 | add_sections {ID event_id: 'e' sections {name: 'b' seats: 5}}
          event cancel e | cancel_event {ID event_id: 'e'}
          event update e --opens-at t --closes-at= | update_event {ID event_id: 'e' opens_at: 't' closes_at: ''}
          event get e --totals | get_event {event_id: 'e' sections: false}
          event map e --page-token s2 | get_seat_map {event_id: 'e' page_token: 's2'}
          event open e | open_event {ID event_id: 'e'}
          event close e | close_event {ID event_id: 'e'}
          event delete e | delete_event {ID event_id: 'e'}
          event delete e --force | delete_event {ID event_id: 'e' force: true}
          event get e | get_event {event_id: 'e'}
          event list --limit 5 --page-token t | list_events {limit: 5 page_token: 't'}
          seat get e 3 | get_seat {event_id: 'e' seat: 3}
          seat list e --from 4 --count 9 | get_seat_range {event_id: 'e' from: 4 count: 9}
          seat block e --seats 1,2 --note n | block_seats {ID event_id: 'e' seats: [1, 2] note: 'n'}
          seat unblock e --from 4 --count 9 | unblock_seats {ID event_id: 'e' from: 4 count: 9}
          hold create e --buyer b --count 2 --category c | create_hold {ID event_id: 'e' buyer: 'b' count: 2 category: 'c'}
          hold create e --buyer b --seats 0,1 --ttl 9 | create_hold {ID event_id: 'e' buyer: 'b' seats: [0, 1] ttl_s: 9}
          hold purchase e h --buyer b --payment-reference p | purchase_hold {ID event_id: 'e' buyer: 'b' hold_id: 'h' payment_reference: 'p'}
          hold release e h --buyer b | release_hold {ID event_id: 'e' buyer: 'b' hold_id: 'h'}
          hold extend e h --buyer b | extend_hold {ID event_id: 'e' buyer: 'b' hold_id: 'h'}
          hold get e h | get_hold {event_id: 'e' hold_id: 'h'}
          hold list e --buyer b | list_holds {event_id: 'e' buyer: 'b'}
          order create e --buyer b --count 2 --section a --no-adjacent | create_order {ID event_id: 'e' buyer: 'b' count: 2 section: 'a' adjacent: false}
          order create e --buyer b --seats 3 --from-blocked | create_order {ID event_id: 'e' buyer: 'b' seats: 3 from_blocked: true}
          order refund e o --buyer b | refund_order {ID event_id: 'e' buyer: 'b' order_id: 'o'}
          order refund e o --buyer b --seats 3 | refund_order {ID event_id: 'e' buyer: 'b' order_id: 'o' seats {numbers: 3}}
          order exchange e o --buyer b --return 3 --count 2 --category c | exchange_seats {ID event_id: 'e' buyer: 'b' order_id: 'o' returned_seats {numbers: 3} count: 2 category: 'c'}
          order transfer e o --buyer b --to-buyer c --seats 3 | transfer_order {ID event_id: 'e' buyer: 'b' order_id: 'o' to_buyer: 'c' seats {numbers: 3}}
          order check-in e o --gate g | check_in {ID event_id: 'e' order_id: 'o' gate: 'g'}
          order create e --buyer b --count 1 --channel c --access-code x | create_order {ID event_id: 'e' buyer: 'b' count: 1 channel: 'c' access_code: 'x'}
          channel set e c --from 2 --count 3 --presale --no-code-required | set_channel {ID event_id: 'e' name: 'c' from: 2 count: 3 presale: true code_required: false}
          channel set e public --from-channel c | set_channel {ID event_id: 'e' name: 'public' from_channel: 'c'}
          channel set-codes e c x y --max-uses 4 | set_access_codes {ID event_id: 'e' channel: 'c' codes: ['x', 'y'] max_uses: 4}
          channel list e | list_channels {event_id: 'e'}
          channel list-codes e --code x | list_access_codes {event_id: 'e' code: 'x'}
          seat list e --channel c | get_seat_range {event_id: 'e' count: 1000 channel: 'c'}
          hold list e | list_holds {event_id: 'e'}
          order list e | list_orders {event_id: 'e'}
          order get e o | get_order {event_id: 'e' order_id: 'o'}
          order list e --buyer b | list_orders {event_id: 'e' buyer: 'b'}
          log append hi --client-id x --sequence 4 | append_record {client_id: 'x' sequence: 4 data: 'hi'}
          log append hi --stream s --expected-index 0 --delete-stream | append_record {ID data: 'hi' stream: 's' expected_index: 0 delete_stream: true}
          leader move a-1 | move_leader {replica_id: 'a-1'}
          quorum set 2 | set_policy {replication_quorum: 2}
          quorum set auto | set_policy {replication_quorum: 0}
          controller explain | explain_controller {}
          controller announce a --cancel | announce_sale {region: 'a' cancel: true}
          controller pause | set_policy {paused: true}
          controller set controller=false replication_quorum=auto leader=tokyo | set_policy {paused: true replication_quorum: 0 leader: 'tokyo'}
          controller resume | set_policy {paused: false}
          controller pin --leader a --read-strategy quorum | set_policy {leader: 'a' read_strategy: 'quorum'}
          controller unpin --leader | set_policy {leader: ''}
          controller unpin | set_policy {leader: '' replication_quorum: 0 read_strategy: ''}
          recover | recover {}
          recover --confirm | recover {confirm: true}
          """)
  void sendsTheRequest(String arguments, String expected) throws Exception {
    Execution execution = executeCommand(arguments);

    assertThat(execution.error()).isEmpty();
    assertThat(execution.exitCode()).isZero();
    assertThat(requests)
        .containsExactly(TextFormat.parse(expected.replace("ID ", IDENTITY), Request.class));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          event create e --section a | --section 'a' must be
          event create e | exactly one of --section and --map
          seat block e --count 5 | --from with --count
          seat block e --seats 1 --row A | --section with an optional --row
          order refund e o --buyer b --seats , | --seats must name a seat
          hold create e --buyer b | exactly one of --seats
          controller announce a | exactly one of --at
          controller announce a --at 10:00 | --at must be a time with an offset
          controller announce a --at 2020-01-01T00:00Z | within the next 30 days
          controller announce a --at +721h | within the next 30 days
          event open e --sequence 3 | both --client-id
          quorum set many | W 'many' must be
          controller pin | give --leader
          controller pin --leader auto | use 'controller unpin'
          controller set leases=true | KEY must be one of
          controller set controller=no | controller must be true or false
          controller set min_replication_quorum=0 | must be a positive integer or auto
          controller exclude , | use --none
          controller exclude auto auto | use --none
          log --limit 0 | --limit 0 must be
          status --timeout 0 | --timeout 0.0 must be
          status --dir d | exactly one of --dir
          """)
  void refusesBadArgumentsInOneLine(String arguments, String expected) {
    Execution execution = executeCommand(arguments);

    assertThat(execution.exitCode()).isEqualTo(2);
    assertThat(execution.error()).hasLineCount(1).contains(expected);
    assertThat(requests).isEmpty();
  }

  @Test
  void printsHelpWithoutACluster() {
    assertThat(executeArguments("hold create --help").output()).contains("--seats", "--endpoints");
  }

  @Test
  void printsARejectionAsJsonAndFails() {
    responses.add("outcome: OUTCOME_REJECTED reason: 'seat_unavailable' index: 8");

    assertThat(executeCommand("order create e --buyer b --seats 1 --json"))
        .isEqualTo(
            new Execution(
                1,
                "{\"outcome\":\"rejected\",\"reason\":\"seat_unavailable\",\"index\":8}",
                "sunlog: rejected: seat_unavailable"));
  }

  @Test
  void saysHowToResendAnUnknownWrite() {
    responses.add("outcome: OUTCOME_UNKNOWN reason: 'timeout'");
    responses.add("outcome: OUTCOME_INVALID reason: 'too_large'");
    Execution execution = executeCommand("event open e");

    assertThat(execution.exitCode()).isEqualTo(1);
    assertThat(execution.error()).hasLineCount(1).endsWith("--client-id c --sequence 1");
  }

  @Test
  void saysThatAWriteWithoutAClientIdWasNotSent() throws Exception {
    String arguments = "event open e --timeout 1 --endpoints 127.0.0.1:" + server.getPort();
    server.shutdownNow().awaitTermination();

    assertThat(executeArguments(arguments).error()).hasLineCount(1).contains("was not sent");
  }

  @Test
  void namesAManifestThatIsADirectory() {
    assertThat(executeCommand("event create e --map ..").error()).contains(".. is a directory");
  }

  @Test
  void saysHowToResendAnInterruptedWrite() throws Exception {
    responses.addAll(Collections.nCopies(1000, "outcome: OUTCOME_UNKNOWN reason: 'timeout'"));
    String endpoint = "127.0.0.1:" + server.getPort();
    Process process =
        CommandProcesses.createProcessBuilder(
                List.of("event", "open", "e", "--timeout", "60", "--endpoints", endpoint))
            .start();
    while (requests.isEmpty()) {
      Thread.sleep(10);
    }

    // Unlike Process.destroy, this leaves the streams open.
    assertThat(process.toHandle().destroy()).isTrue();

    assertThat(process.errorReader().lines().toList())
        .anySatisfy(
            line ->
                assertThat(line)
                    .startsWith("sunlog: interrupted")
                    .endsWith("--client-id c --sequence 1"));
  }

  @Test
  void escapesControlCharactersInTables() {
    responses.add(OK + "order {order_id: 'o' buyer: 'a\\033[2Jb' seats: [1, 2]}");

    assertThat(executeCommand("order get e o").output()).contains("a\\u001b[2Jb  1,2");
  }

  @Test
  void failsWhileAQuorumChangeIsHalfDone() {
    readQuorum = 3;
    Execution execution = executeCommand("quorum set 2 --timeout 3");

    assertThat(execution.exitCode()).isEqualTo(1);
    assertThat(execution.error()).contains("expected replication quorum 2");
  }

  @Test
  void printsTheStatusAndFailsWithoutAnyReplica() throws Exception {
    assertThat(executeCommand("status").output())
        .contains(
            "a-1 (term 4)",
            "replication 2, read 2",
            "term lease held; events granted: b=12 (witnesses a b)",
            "0 more (2 of 3 replicas are healthy voters)")
        .containsPattern("a-1 +- +leader +yes +unsafe +4 ")
        .containsPattern("b +- +voter +- +safe +- +- +7 ")
        .containsPattern("c +- +unreachable +- +- ");
    var document = new ObjectMapper().readTree(executeCommand("status --json").output());
    assertThat(document.path("leader").asText()).isEqualTo("a-1");
    assertThat(document.at("/replicas/0/role").asText()).isEqualTo("leader");

    String arguments = "status --endpoints 127.0.0.1:" + server.getPort();
    server.shutdownNow().awaitTermination();
    Execution execution = executeArguments(arguments);
    assertThat(execution.exitCode()).isEqualTo(1);
    assertThat(execution.error()).hasLineCount(1).contains("no replica answered");
  }

  @Test
  void printsTheLogUpToItsHeadOrTheLimit() {
    assertThat(executeCommand("log").output().lines())
        .containsExactly(
            "1  term 1  no_op  {\"leader\":\"a-1\"}", "2  term 1  handoff  {\"target\":\"b\"}");
    assertThat(executeCommand("log --limit 1 --json").output())
        .hasLineCount(1)
        .startsWith("{\"index\":1,");
    assertThat(executeCommand("log --follow --limit 3").output()).hasLineCount(3);
  }

  private static Response.Builder parseResponse(String text) {
    try {
      return TextFormat.parse(text, Response.class).toBuilder();
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private String answerRequest(Request request) {
    if (request.hasGetStatus()) {
      return OK
          + "status {id: 'a-1' role: 'leader' leader: 'a-1' term: 4 ready: true election_quorum: 2"
          + " term_lease: true lease_holders {id: 'b' grants: 1 scopes: 12 witnesses: ['a', 'b']}"
          + " peers {id: 'b' connected: true voter: true restart_safe: true lag: 7}"
          + " peers {id: 'c'} replication_quorum: 2 read_quorum: "
          + readQuorum
          + "}";
    }
    if (request.hasCreateClient()) {
      return OK + "client {client_id: 'c'}";
    }
    if (request.hasGetPolicy()) {
      return OK + "policy_result {revision: 7}";
    }
    if (request.getRecover().getPrepare()) {
      return OK + "recovery {token: 't'}";
    }
    if (request.getRecover().getConfirm()) {
      if (!request.getRecover().getToken().equals("t")) {
        return "outcome: OUTCOME_INVALID message: 'the confirmation has no token'";
      }
      request =
          request.toBuilder().setRecover(request.getRecover().toBuilder().clearToken()).build();
    } else if (ChangeFields.isChange(request)) {
      if (!ChangeFields.readExpectedRevision(request).equals(OptionalLong.of(7))
          || !WriteIdentity.readFrom(request).clientId().equals("c")) {
        return "outcome: OUTCOME_INVALID message: 'the change has no revision or no client id'";
      }
      Request.Builder plain = new WriteIdentity("", 0, 0).applyTo(request).toBuilder();
      Message.Builder body =
          plain.getFieldBuilder(
              Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber()));
      body.clearField(body.getDescriptorForType().findFieldByName("expected_revision"));
      request = plain.build();
    }
    requests.add(request.toBuilder().clearRequestId().build());
    return responses.isEmpty() ? OK : responses.remove();
  }

  private final class FakeService extends SunlogGrpc.SunlogImplBase {
    @Override
    public void streamLog(ReadLogRequest request, StreamObserver<Response> pages) {
      String page =
          """
          log_page {next_index: 4
            entries {index: 1 term: 1 no_op {leader: 'a-1'}}
            entries {index: 2 term: 1 handoff {target: 'b'}}
            entries {index: 3 term: 1 no_op {leader: 'b'}}}
          """;
      pages.onNext(parseResponse(OK + page).build());
    }

    @Override
    public StreamObserver<RequestBatch> execute(StreamObserver<ResponseBatch> batches) {
      return new StreamObserver<>() {
        @Override
        public void onNext(RequestBatch batch) {
          for (Request request : batch.getRequestsList()) {
            var response =
                parseResponse(answerRequest(request)).setRequestId(request.getRequestId());
            batches.onNext(ResponseBatch.newBuilder().addResponses(response).build());
          }
        }

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
