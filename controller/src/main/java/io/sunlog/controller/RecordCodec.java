package io.sunlog.controller;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a tree of records as a version byte, the components in declaration order, and a CRC32C.
 * Any change to the components of an encoded record requires a new version.
 */
final class RecordCodec {
  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  private RecordCodec() {}

  static byte[] encodeRecord(int version, Record value) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(bytes)) {
      output.writeByte(version);
      writeValue(output, value);
      output.writeInt(computeChecksum(bytes.toByteArray(), bytes.size()));
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException("cannot encode " + value.getClass().getSimpleName(), e);
    }
    return bytes.toByteArray();
  }

  /** Throws {@link IllegalArgumentException} if {@code bytes} is malformed or another version. */
  static <T extends Record> T decodeRecord(int version, Class<T> type, byte[] bytes) {
    String name = type.getSimpleName();
    int length = bytes.length - Integer.BYTES;
    if (length < 1 || ByteBuffer.wrap(bytes).getInt(length) != computeChecksum(bytes, length)) {
      throw new IllegalArgumentException(
          name + " of " + bytes.length + " bytes is truncated or fails its checksum");
    }
    if (bytes[0] != version) {
      throw new IllegalArgumentException(name + " has version " + bytes[0] + ", not " + version);
    }
    try {
      ByteBuffer input = ByteBuffer.wrap(bytes, 1, length - 1);
      Object value = readValue(input, type);
      if (value == null || input.hasRemaining()) {
        throw new IllegalArgumentException(name + " is null or has trailing bytes");
      }
      return type.cast(value);
    } catch (BufferUnderflowException | ReflectiveOperationException e) {
      throw new IllegalArgumentException(name + " is malformed", e);
    }
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  private static void writeValue(DataOutputStream output, @Nullable Object value)
      throws IOException, ReflectiveOperationException {
    output.writeBoolean(value != null);
    switch (value) {
      case null -> {}
      case Boolean flag -> output.writeBoolean(flag);
      case Integer number -> output.writeInt(number);
      case Long number -> output.writeLong(number);
      case Double number -> output.writeDouble(number);
      case String text -> {
        byte[] encoded = text.getBytes(UTF_8);
        output.writeInt(encoded.length);
        output.write(encoded);
      }
      case List<?> list -> {
        output.writeInt(list.size());
        for (Object element : list) {
          writeValue(output, element);
        }
      }
      default -> {
        for (RecordComponent component : COMPONENTS.get(value.getClass())) {
          writeValue(output, component.getAccessor().invoke(value));
        }
      }
    }
  }

  private static @Nullable Object readValue(ByteBuffer input, Type type)
      throws ReflectiveOperationException {
    if (input.get() == 0) {
      return null;
    } else if (type instanceof ParameterizedType listType) {
      List<Object> list = new ArrayList<>();
      for (int remaining = readLength(input); remaining > 0; remaining--) {
        Object element = readValue(input, listType.getActualTypeArguments()[0]);
        if (element == null) {
          throw new IllegalArgumentException(type + " has a null element");
        }
        list.add(element);
      }
      return List.copyOf(list);
    } else if (type.equals(boolean.class)) {
      return input.get() != 0;
    } else if (type.equals(int.class) || type.equals(Integer.class)) {
      return input.getInt();
    } else if (type.equals(long.class)) {
      return input.getLong();
    } else if (type.equals(double.class) || type.equals(Double.class)) {
      double number = input.getDouble();
      if (!Double.isFinite(number)) {
        throw new IllegalArgumentException("number " + number + " is not finite");
      }
      return number;
    } else if (type.equals(String.class)) {
      byte[] encoded = new byte[readLength(input)];
      input.get(encoded);
      return new String(encoded, UTF_8);
    }
    return readRecord(input, (Class<?>) type);
  }

  private static Object readRecord(ByteBuffer input, Class<?> type)
      throws ReflectiveOperationException {
    RecordComponent[] components = COMPONENTS.get(type);
    Class<?>[] types = new Class<?>[components.length];
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < components.length; index++) {
      types[index] = components[index].getType();
      values[index] = readValue(input, components[index].getGenericType());
    }
    return type.getDeclaredConstructor(types).newInstance(values);
  }

  private static int readLength(ByteBuffer input) {
    int length = input.getInt();
    if (length < 0 || length > input.remaining()) {
      throw new IllegalArgumentException(
          "length " + length + " is outside the remaining " + input.remaining() + " bytes");
    }
    return length;
  }
}
