package io.sunlog.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WireFieldsTest {
  @Test
  void readsEveryFieldOfEveryRequestAsReflectionDoes() {
    Set<Descriptor> types = new HashSet<>();
    collectTypes(Request.getDescriptor(), types);

    assertThat(types).hasSizeGreaterThan(Request.getDescriptor().getFields().size());
    for (Descriptor type : types) {
      for (FieldDescriptor field : type.getFields()) {
        Object value = createValue(field);
        List<Object> values = field.isRepeated() ? List.of(value, value) : List.of(value);
        Message message =
            DynamicMessage.newBuilder(type)
                .setField(field, field.isRepeated() ? values : value)
                .build();
        List<Object> expected =
            values.stream()
                .map(each -> each instanceof Message nested ? nested.toByteString() : each)
                .toList();

        assertThat(WireFields.readFields(type, message.toByteString()))
            .isEqualTo(Map.of(field, expected));
      }
    }
  }

  private static void collectTypes(Descriptor type, Set<Descriptor> types) {
    if (types.add(type)) {
      type.getFields().stream()
          .filter(field -> field.getJavaType() == FieldDescriptor.JavaType.MESSAGE)
          .forEach(field -> collectTypes(field.getMessageType(), types));
    }
  }

  private static Object createValue(FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> -7;
      case LONG -> Long.MIN_VALUE;
      case BOOLEAN -> true;
      case STRING -> "é\"東";
      case BYTE_STRING -> ByteString.fromHex("00ff");
      case MESSAGE -> DynamicMessage.getDefaultInstance(field.getMessageType());
      default -> throw new AssertionError("no JSON form for " + field.getFullName());
    };
  }
}
