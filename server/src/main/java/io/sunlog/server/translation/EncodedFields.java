package io.sunlog.server.translation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseOrBuilder;
import java.util.List;

/**
 * Builds feed pages from entries that are already encoded. Protobuf keeps them as unknown fields,
 * which it serializes unchanged, so the receiver gets an ordinary message. The getters on this side
 * do not return them.
 */
public final class EncodedFields {
  private EncodedFields() {}

  public static LogPage.Builder createPage(List<ByteString> entries) {
    return LogPage.newBuilder()
        .setUnknownFields(createField(LogPage.ENTRIES_FIELD_NUMBER, entries));
  }

  /** Returns whether {@code page} has entries, encoded or not. */
  public static boolean hasEntries(LogPage page) {
    return page.getEntriesCount() > 0
        || page.getUnknownFields().hasField(LogPage.ENTRIES_FIELD_NUMBER);
  }

  /** Replaces the page of {@code response}, if any, by one byte string, which is fast to send. */
  public static Response.Builder encodePage(Response response) {
    Response.Builder encoded = response.toBuilder();
    if (response.hasLogPage()) {
      List<ByteString> page = List.of(response.getLogPage().toByteString());
      encoded.clearLogPage().setUnknownFields(createField(Response.LOG_PAGE_FIELD_NUMBER, page));
    }
    return encoded;
  }

  /** Returns whether {@code response} has a page from {@link #encodePage}. */
  public static boolean hasEncodedPage(ResponseOrBuilder response) {
    return response.getUnknownFields().hasField(Response.LOG_PAGE_FIELD_NUMBER);
  }

  /** Returns {@code response} as its receiver would get it. */
  public static Response decodeFields(Response response) {
    try {
      return Response.parseFrom(response.toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("a response has a malformed encoded field", e);
    }
  }

  private static UnknownFieldSet createField(int number, List<ByteString> elements) {
    if (elements.isEmpty()) {
      return UnknownFieldSet.getDefaultInstance();
    }
    UnknownFieldSet.Field.Builder field = UnknownFieldSet.Field.newBuilder();
    for (ByteString element : elements) {
      field.addLengthDelimited(element);
    }
    return UnknownFieldSet.newBuilder().addField(number, field.build()).build();
  }
}
