import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.CreateClientRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sends each random request over HTTP and then over gRPC, and prints those whose responses differ.
 * A write's second copy is a resend, so it gets the same result only if both copies became the same
 * command. Arguments: HTTP_ENDPOINT GRPC_ENDPOINT SEED REQUEST_COUNT
 */
public final class TransportComparison {
  private static final Set<String> EXCLUDED_OPERATIONS =
      Set.of(
          "create_client",
          "get_status",
          "move_leader",
          "set_policy",
          "explain_controller",
          "recover",
          "announce_sale",
          "get_policy");

  /** The client sets these, or they let an answer depend on time. */
  private static final Set<String> EXCLUDED_FIELDS =
      Set.of(
          "client_id",
          "sequence",
          "first_unanswered_sequence",
          "clock_token",
          "clock_elapsed_ms",
          "max_staleness_ms");

  /** Most requests are invalid without these. */
  private static final Set<String> USUAL_FIELDS =
      Set.of("event_id", "group_id", "buyer", "to_buyer", "hold_id", "order_id", "name", "writes");

  /** The caller creates this event. Most requests are for it, but none ends its sale. */
  private static final String MAIN_EVENT_ID = "gig";

  private static final Set<String> FINAL_REQUESTS =
      Set.of(
          "CancelEventRequest",
          "CloseEventRequest",
          "CreateEventRequest",
          "DeleteEventRequest",
          "UpdateEventRequest");

  private static final int CONTEXT_LENGTH = 200;

  private static final List<String> TEXTS =
      List.of("", "public", "a b+c&d=%2F/?#", "\"\\\n", "é席😀", "..", "null");

  private final List<FieldDescriptor> operations =
      Request.getDescriptor().getOneofs().getFirst().getFields().stream()
          .filter(field -> !EXCLUDED_OPERATIONS.contains(field.getName()))
          .toList();
  private final Random random;
  private final List<String> holdIds = new ArrayList<>(List.of("h1"));
  private final List<String> orderIds = new ArrayList<>(List.of("o1"));
  private long lastIndex;

  private TransportComparison(long seed) {
    random = new Random(seed);
  }

  public static void main(String[] arguments) throws Exception {
    var httpOptions = new ClientOptions(List.of(arguments[0])).setTransport(Transport.HTTP);
    try (SunlogClient http = SunlogClient.connect(httpOptions);
        SunlogClient grpc = SunlogClient.connect(new ClientOptions(List.of(arguments[1])))) {
      new TransportComparison(Long.parseLong(arguments[2]))
          .compareResponses(http, grpc, Integer.parseInt(arguments[3]));
    }
  }

  private void compareResponses(SunlogClient http, SunlogClient grpc, int requestCount)
      throws InterruptedException {
    var creation = Request.newBuilder().setCreateClient(CreateClientRequest.getDefaultInstance());
    String clientId = executeRequest(grpc, creation.build()).getClient().getClientId();
    Map<String, Integer> okCounts = new TreeMap<>();
    operations.forEach(operation -> okCounts.put(operation.getName(), 0));
    int differenceCount = 0;
    for (long sequence = 1; sequence <= requestCount; sequence++) {
      FieldDescriptor operation = chooseElement(operations);
      Message.Builder fields = fillMessage(Request.newBuilder().newBuilderForField(operation), 0);
      var type = operation.getMessageType();
      if (type.findFieldByName("sequence") != null) {
        fields.setField(type.findFieldByName("client_id"), clientId);
        fields.setField(type.findFieldByName("sequence"), sequence);
      }
      Request request = Request.newBuilder().setField(operation, fields.build()).build();
      if (request.hasReadLog()) {
        waitForFeed(grpc);
      }
      String httpText = describeResponse(executeRequest(http, request));
      Response response = executeRequest(grpc, request);
      String grpcText = describeResponse(response);
      if (!httpText.equals(grpcText)) {
        int mismatch = Arrays.mismatch(httpText.toCharArray(), grpcText.toCharArray());
        int offset = Math.max(0, mismatch - CONTEXT_LENGTH);
        differenceCount++;
        IO.println("difference for " + formatMessage(request));
        IO.println("  HTTP: " + httpText.substring(offset));
        IO.println("  gRPC: " + grpcText.substring(offset));
      }
      if (response.getOutcome() == Outcome.OUTCOME_OK) {
        okCounts.merge(operation.getName(), 1, Integer::sum);
        recordIds(response);
      }
    }
    IO.println("successes " + okCounts);
    IO.println("differences " + differenceCount);
  }

  /** A filtered page ends where the feed's stored records do, which may be before the log's end. */
  private void waitForFeed(SunlogClient client) throws InterruptedException {
    Request.Builder read = Request.newBuilder();
    read.getReadLogBuilder().setFrom(Math.max(1, lastIndex)).setEvent("absent");
    for (Response page = executeRequest(client, read.build());
        page.getLogPage().getNextIndex() <= page.getIndex();
        page = executeRequest(client, read.build())) {
      Thread.sleep(5);
    }
  }

  private void recordIds(Response response) {
    lastIndex = Math.max(lastIndex, response.getIndex());
    if (response.hasHoldResult()) {
      holdIds.add(response.getHoldResult().getHoldId());
    } else if (response.hasOrderResult()) {
      orderIds.add(response.getOrderResult().getOrderId());
    }
  }

  private static Response executeRequest(SunlogClient client, Request request) {
    return client.getDefaultSession().executeRequest(request).join().response();
  }

  /** Omits what depends on the time, and the details of a refusal, which names JSON or a path. */
  private static String describeResponse(Response response) {
    // The client cannot know that a refused write with a given client id is no resend.
    return response.getOutcome() == Outcome.OUTCOME_INVALID
            || response.getReason().equals("unconfirmed")
        ? "invalid"
        : formatMessage(
                response.toBuilder()
                    .clearRequestId()
                    .clearReadStrategy()
                    .clearClockToken()
                    .clearClockMinAgeMs()
                    .build())
            .replaceAll("expires_in_s: \\d+", "");
  }

  private static String formatMessage(Message message) {
    return TextFormat.printer().emittingSingleLine(true).printToString(message);
  }

  private Message.Builder fillMessage(Message.Builder message, int depth) {
    if (message instanceof Request.Builder write) {
      FieldDescriptor operation = chooseElement(operations);
      return write.setField(
          operation, fillMessage(write.newBuilderForField(operation), depth + 1).build());
    }
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      double probability =
          USUAL_FIELDS.contains(field.getName()) ? 0.97 : isSize(field) ? 0.6 : 0.12;
      if (EXCLUDED_FIELDS.contains(field.getName()) || depth > 5) {
        continue;
      }
      if (random.nextDouble() < probability) {
        if (field.isRepeated()) {
          for (int count = 1 + random.nextInt(2); count > 0; count--) {
            message.addRepeatedField(field, createValue(message, field, depth));
          }
        } else {
          message.setField(field, createValue(message, field, depth));
        }
      }
    }
    return message;
  }

  private static boolean isSize(FieldDescriptor field) {
    return Set.of("sections", "seats", "numbers", "count", "codes").contains(field.getName())
        && !field.toProto().getTypeName().endsWith("SeatList");
  }

  private Object createValue(Message.Builder parent, FieldDescriptor field, int depth) {
    return switch (field.getJavaType()) {
      case INT ->
          switch (field.getName()) {
            case "ttl_s" -> chooseElement(List.of(0, 900));
            case "seats" -> random.nextInt(field.isRepeated() ? 40 : 400);
            default -> random.nextInt(-1, 6);
          };
      case LONG -> Math.max(0, lastIndex - random.nextInt(30));
      case BOOLEAN -> random.nextBoolean();
      case STRING -> random.nextInt(12) == 0 ? chooseElement(TEXTS) : createText(field);
      case BYTE_STRING -> ByteString.copyFromUtf8(chooseElement(TEXTS));
      case MESSAGE -> fillMessage(parent.newBuilderForField(field), depth + 1).build();
      default -> throw new IllegalArgumentException("no values for " + field.getFullName());
    };
  }

  private String createText(FieldDescriptor field) {
    boolean isFinal = FINAL_REQUESTS.contains(field.getContainingType().getName());
    return switch (field.getName()) {
      case "event_id" ->
          isFinal || random.nextInt(4) == 0 ? "n" + random.nextInt(3) : MAIN_EVENT_ID;
      case "buyer" -> "é +&席";
      case "hold_id" -> chooseRecent(holdIds);
      case "order_id" -> chooseRecent(orderIds);
      case "opens_at", "closes_at" -> chooseElement(List.of("", "9000-01-01T00:00:00+09:00"));
      case "region" -> "a";
      default -> "n" + random.nextInt(3);
    };
  }

  private String chooseRecent(List<String> ids) {
    return ids.get(Math.max(0, ids.size() - 1 - random.nextInt(3)));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
