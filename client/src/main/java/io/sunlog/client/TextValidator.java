package io.sunlog.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds text that protobuf would encode with a question mark, and so as other text. */
final class TextValidator {
  private TextValidator() {}

  /** Returns the name of a field in {@code message} that has an unpaired surrogate, or null. */
  static @Nullable String findMalformedField(Message message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      FieldDescriptor.JavaType type = field.getJavaType();
      if ((type != FieldDescriptor.JavaType.STRING && type != FieldDescriptor.JavaType.MESSAGE)
          || (field.hasPresence() && !message.hasField(field))) {
        continue;
      }
      Object content = message.getField(field);
      for (Object value : field.isRepeated() ? (List<?>) content : List.of(content)) {
        if (value instanceof String text && hasUnpairedSurrogate(text)) {
          return field.getName();
        }
        String nestedName = value instanceof Message nested ? findMalformedField(nested) : null;
        if (nestedName != null) {
          return nestedName;
        }
      }
    }
    return null;
  }

  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }
}
