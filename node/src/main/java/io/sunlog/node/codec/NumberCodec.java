package io.sunlog.node.codec;

import static io.sunlog.node.codec.WireReader.checkRange;

import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Wire;
import java.lang.reflect.RecordComponent;

/** The wire format and the bounds of one integer or boolean field. It boxes no value. */
record NumberCodec(String name, Kind kind, long min, long max) {
  enum Kind {
    FIXED,
    VARIABLE,
    REPLICA_INDEX,
    REPLICA_SET
  }

  /** {@code type} is that of {@code component}, or of its elements. */
  static NumberCodec deriveCodec(Class<?> type, RecordComponent component) {
    String name = component.getName();
    long typeMin = type == int.class ? Integer.MIN_VALUE : Long.MIN_VALUE;
    long typeMax = type == int.class ? Integer.MAX_VALUE : Long.MAX_VALUE;
    Wire.Range range = component.getAnnotation(Wire.Range.class);
    Wire.ReplicaIndex replica = component.getAnnotation(Wire.ReplicaIndex.class);
    if (type == boolean.class) {
      return new NumberCodec(name, Kind.VARIABLE, 0, 1);
    } else if (component.isAnnotationPresent(Wire.Fixed.class)) {
      return new NumberCodec(name, Kind.FIXED, typeMin, typeMax);
    } else if (replica != null) {
      return new NumberCodec(name, Kind.REPLICA_INDEX, replica.optional() ? -1 : 0, typeMax);
    } else if (component.isAnnotationPresent(Wire.ReplicaSet.class)) {
      return new NumberCodec(name, Kind.REPLICA_SET, 0, typeMax);
    } else if (range != null) {
      return new NumberCodec(name, Kind.VARIABLE, range.min(), Math.min(range.max(), typeMax));
    }
    long min = component.isAnnotationPresent(Wire.Signed.class) ? typeMin : 0;
    return new NumberCodec(name, Kind.VARIABLE, min, typeMax);
  }

  void writeNumber(long value, WireWriter writer) {
    if (kind == Kind.FIXED) {
      writer.writeFixedLong(value);
    } else if (min < 0) {
      writer.writeSigned(value);
    } else {
      writer.writeVarLong(value);
    }
  }

  long readNumber(WireReader reader, int replicaCount) {
    if (kind == Kind.FIXED) {
      return reader.readFixedLong(name);
    }
    long value = min < 0 ? reader.readSignedLong(name) : reader.readVarLong(name);
    if (kind == Kind.VARIABLE) {
      return checkRange(name, value, min, max);
    }
    return checkRange(
        name,
        value,
        min,
        kind == Kind.REPLICA_SET ? ReplicaSets.ofAll(replicaCount) : replicaCount - 1L);
  }
}
