package io.sunlog.server.http;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DescriptorProtos.SourceCodeInfo.Location;
import com.google.protobuf.Descriptors.GenericDescriptor;
import io.sunlog.api.v1.Request;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The comments that precede the top-level messages of the .proto files, and their fields. */
final class ProtoComments {
  private static final String RESOURCE = "/sunlog-descriptors.binpb";

  private final Map<String, String> commentsByFullName = new HashMap<>();

  ProtoComments() {
    try (InputStream input =
        Objects.requireNonNull(
            Request.class.getResourceAsStream(RESOURCE), RESOURCE + " is not on the class path")) {
      for (FileDescriptorProto file : FileDescriptorSet.parseFrom(input).getFileList()) {
        file.getSourceCodeInfo().getLocationList().forEach(location -> addComment(file, location));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the comment as one line; empty if there is none. */
  String getComment(GenericDescriptor element) {
    return commentsByFullName.getOrDefault(element.getFullName(), "");
  }

  private void addComment(FileDescriptorProto file, Location location) {
    List<Integer> path = location.getPathList();
    if (!location.hasLeadingComments()
        || path.getFirst() != FileDescriptorProto.MESSAGE_TYPE_FIELD_NUMBER) {
      return;
    }
    DescriptorProto message = file.getMessageType(path.get(1));
    String name = file.getPackage() + "." + message.getName();
    String comment = location.getLeadingComments().strip().replaceAll("\\s+", " ");
    if (path.size() == 2) {
      commentsByFullName.put(name, comment);
    } else if (path.size() == 4 && path.get(2) == DescriptorProto.FIELD_FIELD_NUMBER) {
      commentsByFullName.put(name + "." + message.getField(path.get(3)).getName(), comment);
    }
  }
}
