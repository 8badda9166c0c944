package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import io.sunlog.archive.store.StoreFullException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store whose objects a test can change, or exchange as a whole. */
final class MemoryStore implements ObjectStore {
  volatile ConcurrentSkipListMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  volatile Consumer<String> readListener = _ -> {};
  volatile Consumer<String> writeListener = _ -> {};

  /** The size of all objects beyond which a write fails. */
  volatile long capacityBytes = Long.MAX_VALUE;

  long computeSizeBytes() {
    return objects.values().stream().mapToLong(content -> content.length).sum();
  }

  private void requireSpace(byte[] content) throws IOException {
    if (capacityBytes != Long.MAX_VALUE && computeSizeBytes() + content.length > capacityBytes) {
      throw new StoreFullException("No space left on device", null);
    }
  }

  List<String> listKeys(String prefix) {
    return objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  void corruptObject(String key) {
    objects.computeIfPresent(
        key,
        (_, intact) -> {
          byte[] corrupt = intact.clone();
          corrupt[corrupt.length / 2]++;
          return corrupt;
        });
  }

  @Override
  public String getLocation(String key) {
    return "memory/" + key;
  }

  @Override
  public byte @Nullable [] readObject(String key) {
    readListener.accept(key);
    return objects.get(key);
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    requireSpace(content);
    writeListener.accept(key);
    return objects.putIfAbsent(key, content) == null;
  }

  @Override
  public void replaceObject(String key, byte[] content) throws IOException {
    requireSpace(content);
    writeListener.accept(key);
    objects.put(key, content);
  }

  @Override
  public void deleteObject(String key) {
    objects.remove(key);
  }

  @Override
  public List<String> listNames(String directory, String afterName, String beforeName) {
    return listKeys(directory + "/").stream()
        .map(key -> key.substring(directory.length() + 1))
        .filter(name -> name.compareTo(afterName) > 0 && name.compareTo(beforeName) < 0)
        .toList();
  }

  @Override
  public void close() {}
}
