package io.sunlog.node.codec;

import static io.sunlog.node.codec.WireReader.checkRange;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Wire;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs from record declarations and their {@link Wire} annotations. A record is its
 * components in order. A nullable one follows a boolean, and an array or a list its size.
 */
final class RecordCodecs {
  private record Field(MethodHandle accessor, boolean nullable, ValueCodec<?> codec) {}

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
    MethodHandles.Lookup lookup = MethodHandles.publicLookup();
    MethodType unary = MethodType.genericMethodType(1);
    RecordComponent[] components = type.getRecordComponents();
    Field[] fields = new Field[components.length];
    for (int index = 0; index < fields.length; index++) {
      RecordComponent component = components[index];
      fields[index] =
          new Field(
              lookup.unreflect(component.getAccessor()).asType(unary),
              component.getAnnotatedType().isAnnotationPresent(Nullable.class),
              deriveValue(component.getGenericType(), component));
    }
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor =
        lookup
            .unreflectConstructor(type.getConstructor(types))
            .asSpreader(Object[].class, fields.length)
            .asType(unary);
    return new ValueCodec<>(
        type,
        (value, writer) -> writeFields(fields, value, writer),
        (reader, replicaCount) ->
            type.cast(invokeHandle(constructor, readFields(fields, reader, replicaCount))));
  }

  private static void writeFields(Field[] fields, Object record, WireWriter writer) {
    for (Field field : fields) {
      Object value = invokeHandle(field.accessor, record);
      if (field.nullable) {
        writer.writeBoolean(value != null);
      }
      if (!field.nullable || value != null) {
        field.codec.writeValue(value, writer);
      }
    }
  }

  private static Object[] readFields(Field[] fields, WireReader reader, int replicaCount) {
    Object[] values = new Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      if (!fields[index].nullable || reader.readBoolean("presence")) {
        values[index] = fields[index].codec.readValue(reader, replicaCount);
      }
    }
    return values;
  }

  private static Object invokeHandle(MethodHandle handle, Object argument) {
    try {
      return (Object) handle.invokeExact(argument);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable checked) {
      throw new IllegalStateException(handle + " threw a checked exception", checked);
    }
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
      return deriveLong(component, Long.MIN_VALUE, Long.MAX_VALUE);
    } else if (raw == int.class) {
      ValueCodec<Long> wide = deriveLong(component, Integer.MIN_VALUE, Integer.MAX_VALUE);
      return new ValueCodec<>(
          Integer.class,
          (value, writer) -> wide.writeValue((long) value, writer),
          (reader, replicaCount) -> wide.readValue(reader, replicaCount).intValue());
    } else if (raw == boolean.class) {
      return new ValueCodec<>(
          Boolean.class,
          (value, writer) -> writer.writeBoolean(value),
          (reader, _) -> reader.readBoolean(name));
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

  private static ValueCodec<Long> deriveLong(
      RecordComponent component, long typeMin, long typeMax) {
    String name = component.getName();
    if (component.isAnnotationPresent(Wire.Fixed.class)) {
      return new ValueCodec<>(
          Long.class,
          (value, writer) -> writer.writeFixedLong(value),
          (reader, _) -> reader.readFixedLong(name));
    }
    Wire.Range range = component.getAnnotation(Wire.Range.class);
    Wire.ReplicaIndex replica = component.getAnnotation(Wire.ReplicaIndex.class);
    if (replica != null) {
      return deriveBounded(name, replica.optional() ? -1 : 0, replicaCount -> replicaCount - 1L);
    } else if (component.isAnnotationPresent(Wire.ReplicaSet.class)) {
      return deriveBounded(name, 0, ReplicaSets::ofAll);
    } else if (range != null) {
      long max = Math.min(range.max(), typeMax);
      return deriveBounded(name, range.min(), _ -> max);
    }
    return deriveBounded(
        name, component.isAnnotationPresent(Wire.Signed.class) ? typeMin : 0, _ -> typeMax);
  }

  private static ValueCodec<Long> deriveBounded(
      String name, long min, IntToLongFunction maxByReplicaCount) {
    return new ValueCodec<>(
        Long.class,
        min < 0
            ? (value, writer) -> writer.writeSigned(value)
            : (value, writer) -> writer.writeVarLong(value),
        (reader, replicaCount) ->
            checkRange(
                name,
                min < 0 ? reader.readSignedLong(name) : reader.readVarLong(name),
                min,
                maxByReplicaCount.applyAsLong(replicaCount)));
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
