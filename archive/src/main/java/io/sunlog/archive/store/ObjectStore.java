package io.sunlog.archive.store;

import io.sunlog.node.StableApi;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Objects whose keys are {@code NAME} or {@code DIRECTORY/NAME}. A write is atomic, and durable
 * when it returns. After an exception it may have taken effect. Every method is thread-safe.
 */
@StableApi
public interface ObjectStore extends AutoCloseable {
  /** A read ends after this many bytes, which no intact object has. */
  int MAX_OBJECT_BYTES = 128 << 20;

  /** Returns the path or URL of {@code key}, or of the store for the empty key. */
  String getLocation(String key);

  /** Returns null if the object does not exist. */
  byte @Nullable [] readObject(String key) throws IOException;

  /** Returns false, and changes nothing, if the object exists. */
  boolean createObject(String key, byte[] content) throws IOException;

  void replaceObject(String key, byte[] content) throws IOException;

  /** Deletes the object if it exists. */
  void deleteObject(String key) throws IOException;

  /**
   * Returns, in order, the names in {@code directory} that sort between the two exclusive bounds.
   */
  List<String> listNames(String directory, String afterName, String beforeName) throws IOException;

  /** Returns, in order, the names in {@code directory} that start with a letter or a digit. */
  default List<String> listNames(String directory) throws IOException {
    return listNames(directory, "0", "~");
  }

  @Override
  void close();
}
