package io.sunlog.node.codec;

import static io.sunlog.node.codec.WireReader.checkRange;

import io.sunlog.core.model.support.Wire;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from record declarations and their {@link Wire} annotations. A record is its
 * components in order. A nullable one follows a boolean, and an array or a list its size.
 */
final class RecordCodecs {
  private final Map<Class<?>, ValueCodec<?>> codecsByType = new HashMap<>();

  /** Uses {@code codec} for its type in the codecs that are derived afterwards. */
  void addCodec(ValueCodec<?> codec) {
    codecsByType.put(codec.type(), codec);
  }

  /** Adds {@code type} as one byte, the position in {@code variants}, followed by that record. */
  <T> ValueCodec<T> addUnion(Class<T> type, List<Class<? extends T>> variants) {
    Map<Class<?>, Integer> tags = new HashMap<>();
    variants.forEach(variant -> tags.put(variant, tags.size()));
    ValueCodec<?>[] codecs = variants.stream().map(this::getCodec).toArray(ValueCodec<?>[]::new);
    String field = type.getSimpleName() + " tag";
    ValueCodec<T> union =
        new ValueCodec<>(
            type,
            (value, writer) -> {
              Integer tag = tags.get(value.getClass());
              if (tag == null) {
                throw new IllegalArgumentException(value.getClass() + " has no wire format");
              }
              writer.writeByte(tag);
              codecs[tag].writeValue(value, writer);
            },
            (reader, replicaCount) -> {
              int tag = (int) checkRange(field, reader.readByte(field), 0, codecs.length - 1L);
              return type.cast(codecs[tag].readValue(reader, replicaCount));
            });
    addCodec(union);
    return union;
  }

  private ValueCodec<?> getCodec(Class<?> type) {
    ValueCodec<?> codec = codecsByType.get(type);
    if (codec == null) {
      try {
        codec = deriveRecord(type);
      } catch (ReflectiveOperationException e) {
        throw new IllegalArgumentException(type + " is not accessible", e);
      }
      addCodec(codec);
    }
    return codec;
  }

  private <T> ValueCodec<T> deriveRecord(Class<T> type) throws ReflectiveOperationException {
    if (!type.isRecord()) {
      throw new IllegalArgumentException(type + " is no record, and has no codec");
    }
    List<Object> fieldCodecs = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      if (component.getType().isPrimitive()) {
        fieldCodecs.add(NumberCodec.deriveCodec(component.getType(), component));
      } else {
        ValueCodec<?> codec = deriveValue(component.getGenericType(), component);
        boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
        fieldCodecs.add(nullable ? deriveNullable(codec) : codec);
      }
    }
    return CodecCompiler.compileCodec(type, fieldCodecs);
  }

  @SuppressWarnings("NullAway") // Only the generated classes call this codec.
  private static ValueCodec<Object> deriveNullable(ValueCodec<?> present) {
    return new ValueCodec<>(
        Object.class,
        (value, writer) -> {
          writer.writeBoolean(value != null);
          if (value != null) {
            present.writeValue(value, writer);
          }
        },
        (reader, replicaCount) ->
            reader.readBoolean("presence") ? present.readValue(reader, replicaCount) : null);
  }

  /** {@code type} is that of {@code component}, or of its elements. */
  private ValueCodec<?> deriveValue(Type type, RecordComponent component) {
    String name = component.getName();
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      Type elementType = generic.getActualTypeArguments()[0];
      ValueCodec<?> ofArray =
          elementType instanceof Class<?> element ? codecsByType.get(element.arrayType()) : null;
      return deriveList(
          ofArray != null
              ? ofArray
              : deriveArray(Object[].class, deriveValue(elementType, component), component));
    }
    Class<?> raw = (Class<?>) type;
    if (raw == long.class || raw == Long.class) {
      NumberCodec number = NumberCodec.deriveCodec(raw, component);
      return new ValueCodec<>(Long.class, number::writeNumber, number::readNumber);
    } else if (raw == int.class) {
      NumberCodec number = NumberCodec.deriveCodec(raw, component);
      return new ValueCodec<>(
          Integer.class,
          (value, writer) -> number.writeNumber(value, writer),
          (reader, replicaCount) -> (int) number.readNumber(reader, replicaCount));
    } else if (raw == byte[].class) {
      Wire.Size size = component.getType() == raw ? component.getAnnotation(Wire.Size.class) : null;
      int maxBytes = size == null ? Integer.MAX_VALUE : size.max();
      return new ValueCodec<>(
          byte[].class,
          (value, writer) -> writer.writeBytes(value),
          (reader, _) -> reader.readBytes(name, maxBytes));
    } else if (raw == String.class) {
      return new ValueCodec<>(
          String.class,
          (value, writer) -> writer.writeString(value),
          (reader, _) -> reader.readString(name));
    } else if (raw.isEnum()) {
      List<?> constants = List.of(raw.getEnumConstants());
      return new ValueCodec<>(
          Object.class,
          (value, writer) -> writer.writeEnum((Enum<?>) value),
          (reader, _) -> reader.readEnum(name, constants));
    }
    return raw.isArray()
        ? deriveArray(raw, deriveValue(raw.componentType(), component), component)
        : getCodec(raw);
  }

  private static <T> ValueCodec<T> deriveArray(
      Class<T> type, ValueCodec<?> element, RecordComponent component) {
    String name = component.getName() + ".size";
    Wire.Size bounds = component.getAnnotation(Wire.Size.class);
    int minSize = bounds == null ? 0 : bounds.min();
    int maxSize = bounds == null ? Integer.MAX_VALUE : bounds.max();
    Wire.PerReplica perReplica = component.getAnnotation(Wire.PerReplica.class);
    boolean mayBeEmpty = perReplica != null && perReplica.optional();
    return new ValueCodec<>(
        type,
        (array, writer) -> {
          int size = Array.getLength(array);
          writer.writeVarLong(size);
          for (int index = 0; index < size; index++) {
            element.writeValue(getElement(array, index), writer);
          }
        },
        (reader, replicaCount) -> {
          int size = (int) checkRange(name, reader.readCount(name, 1), minSize, maxSize);
          if (perReplica != null && !(mayBeEmpty && size == 0)) {
            checkRange(name, size, replicaCount, replicaCount);
          }
          Object array = Array.newInstance(type.componentType(), size);
          for (int index = 0; index < size; index++) {
            setElement(array, index, element.readValue(reader, replicaCount));
          }
          return type.cast(array);
        });
  }

  /** {@link Array#get} would be a native call for each element. */
  private static Object getElement(Object array, int index) {
    return switch (array) {
      case long[] longs -> longs[index];
      case int[] ints -> ints[index];
      default -> ((Object[]) array)[index];
    };
  }

  private static void setElement(Object array, int index, Object value) {
    switch (array) {
      case long[] longs -> longs[index] = (Long) value;
      case int[] ints -> ints[index] = (Integer) value;
      default -> ((Object[]) array)[index] = value;
    }
  }

  private static ValueCodec<Object> deriveList(ValueCodec<?> ofArray) {
    Object[] empty = (Object[]) Array.newInstance(ofArray.type().componentType(), 0);
    return new ValueCodec<>(
        Object.class,
        (list, writer) -> ofArray.writeValue(((List<?>) list).toArray(empty), writer),
        (reader, replicaCount) ->
            Arrays.asList((Object[]) ofArray.readValue(reader, replicaCount)));
  }
}
