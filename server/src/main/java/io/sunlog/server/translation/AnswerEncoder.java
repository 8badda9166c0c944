package io.sunlog.server.translation;

import com.google.protobuf.UnsafeByteOperations;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import java.nio.charset.StandardCharsets;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** Converts the results of queries and commands into responses: messages, or their encodings. */
public final class AnswerEncoder {
  private static final Map<ReadStrategy, byte[]> STRATEGY_NAMES = new EnumMap<>(ReadStrategy.class);

  static {
    for (ReadStrategy strategy : ReadStrategy.values()) {
      STRATEGY_NAMES.put(strategy, Responses.formatName(strategy).getBytes(StandardCharsets.UTF_8));
    }
  }

  private static final String STALE = "stale";

  private AnswerEncoder() {}

  public static Response.Builder translateAnswer(Outcome.Answered answer) {
    return ResultTranslator.formatResult(answer.index(), answer.result(), answer.logTimeMillis())
        .setReadStrategyBytes(UnsafeByteOperations.unsafeWrap(getStrategyName(answer)));
  }

  /** Writes the fields of {@link #translateAnswer}. */
  public static void encodeAnswer(Outcome.Answered answer, ProtoOutput output) {
    output.writeBytes(Response.READ_STRATEGY_FIELD_NUMBER, getStrategyName(answer));
    ResultEncoder.writeResult(output, answer.index(), answer.result(), answer.logTimeMillis());
  }

  /** Marks {@code response} as the answer to a stale read. */
  public static Response.Builder addStaleness(Response.Builder response, int stalenessMillis) {
    return response.setReadStrategy(STALE).setStalenessMs(stalenessMillis);
  }

  /** Writes the fields of {@link #translateAnswer} and {@link #addStaleness}. */
  public static void encodeStaleAnswer(
      Outcome.Answered answer, int stalenessMillis, ProtoOutput output) {
    output.writeFields(addStaleness(Response.newBuilder(), stalenessMillis).build());
    ResultEncoder.writeResult(output, answer.index(), answer.result(), answer.logTimeMillis());
  }

  public static Response.Builder translateWriteResult(Outcome.Written written) {
    return ResultTranslator.formatResult(written.index(), written.result(), 0);
  }

  /** Writes the fields of {@link #translateWriteResult}. */
  public static void encodeWriteResult(Outcome.Written written, ProtoOutput output) {
    ResultEncoder.writeResult(output, written.index(), written.result(), 0);
  }

  private static byte[] getStrategyName(Outcome.Answered answer) {
    return Objects.requireNonNull(STRATEGY_NAMES.get(answer.strategy()));
  }
}
