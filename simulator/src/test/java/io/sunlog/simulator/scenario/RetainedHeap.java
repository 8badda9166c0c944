package io.sunlog.simulator.scenario;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Measures the objects that are strongly reachable from a root, with the JVM's own field offsets.
 * Unlike a collection's figure, the result is exact and omits the other replicas of a simulation.
 */
final class RetainedHeap {
  private static final int OBJECT_HEADER_BYTES = 12;
  private static final int ARRAY_HEADER_BYTES = 16;

  private static final MethodHandle GET_OFFSET =
      findMethod("objectFieldOffset", long.class, Field.class);
  private static final MethodHandle GET_REFERENCE =
      findMethod("getReference", Object.class, Object.class, long.class);

  private static final Map<Class<?>, Integer> PRIMITIVE_BYTES =
      Map.of(
          boolean.class,
          1,
          byte.class,
          1,
          char.class,
          2,
          short.class,
          2,
          long.class,
          8,
          double.class,
          8);

  private record Layout(long sizeBytes, List<Long> referenceOffsets) {}

  private final Map<Class<?>, Layout> layouts = new HashMap<>();
  private final Predicate<Object> isExcluded;

  RetainedHeap(Predicate<Object> isExcluded) {
    this.isExcluded = isExcluded;
  }

  /** Counts 4 bytes for each reference, as in a heap below 32 GiB. */
  long measureBytes(Object root) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    ArrayDeque<Object> pending = new ArrayDeque<>(List.of(root));
    long totalBytes = 0;
    visited.add(root);
    while (!pending.isEmpty()) {
      List<Object> children = new ArrayList<>();
      totalBytes += Math.ceilDiv(visitObject(pending.pop(), children), 8) * 8;
      for (Object child : children) {
        if (child != null
            && !(child instanceof Class<?> || child instanceof Thread || isExcluded.test(child))
            && visited.add(child)) {
          pending.push(child);
        }
      }
    }
    return totalBytes;
  }

  /** Adds the references of {@code object} to {@code children}, and returns its own size. */
  private long visitObject(Object object, List<Object> children) {
    Class<?> type = object.getClass();
    if (type.isArray()) {
      if (object instanceof Object[] elements) {
        Collections.addAll(children, elements);
      }
      return ARRAY_HEADER_BYTES + Array.getLength(object) * getBytes(type.componentType());
    }
    Layout layout = layouts.computeIfAbsent(type, RetainedHeap::computeLayout);
    try {
      for (long offset : layout.referenceOffsets()) {
        children.add((Object) GET_REFERENCE.invokeExact(object, offset));
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    return layout.sizeBytes();
  }

  private static Layout computeLayout(Class<?> type) {
    long sizeBytes = OBJECT_HEADER_BYTES;
    List<Long> referenceOffsets = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers())) {
          continue;
        }
        sizeBytes += getBytes(field.getType());
        if (!field.getType().isPrimitive() && owner != Reference.class) {
          try {
            referenceOffsets.add((long) GET_OFFSET.invokeExact(field));
          } catch (Throwable e) {
            throw new IllegalStateException(e);
          }
        }
      }
    }
    return new Layout(sizeBytes, referenceOffsets);
  }

  private static long getBytes(Class<?> type) {
    return PRIMITIVE_BYTES.getOrDefault(type, 4);
  }

  /** The tests' JVM exports this class, but the compiler does not. */
  private static MethodHandle findMethod(String name, Class<?> result, Class<?>... parameters) {
    try {
      Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
      return MethodHandles.lookup()
          .findVirtual(unsafe, name, MethodType.methodType(result, parameters))
          .bindTo(unsafe.getMethod("getUnsafe").invoke(null));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
