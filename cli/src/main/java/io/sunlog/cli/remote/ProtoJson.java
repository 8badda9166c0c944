package io.sunlog.cli.remote;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Response;
import io.sunlog.server.http.JsonResponseWriter;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Gives API messages the JSON form that they have over HTTP. */
public final class ProtoJson {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private ProtoJson() {}

  public static ObjectNode convertResponse(Response response) {
    try {
      return MAPPER.readValue(JsonResponseWriter.encodeResponse(response), ObjectNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static ObjectNode convertEntry(LogEntry entry) {
    var page = Response.newBuilder().setLogPage(LogPage.newBuilder().addEntries(entry));
    return (ObjectNode) convertResponse(page.build()).path("entries").path(0);
  }
}
