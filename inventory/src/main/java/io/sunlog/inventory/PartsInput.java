package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;

/** Reads the concatenation of an event's parts, from memory or from disk, one at a time. */
final class PartsInput extends InputStream {
  private final Iterator<Snapshot> contents;
  private InputStream current = InputStream.nullInputStream();

  PartsInput(List<EventPart> parts) {
    contents = EventPart.mergeContents(parts).iterator();
  }

  @Override
  public int read() throws IOException {
    int value = current.read();
    while (value < 0 && openNextContent()) {
      value = current.read();
    }
    return value;
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int byteCount = current.read(bytes, offset, length);
    while (byteCount < 0 && openNextContent()) {
      byteCount = current.read(bytes, offset, length);
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    current.close();
  }

  private boolean openNextContent() throws IOException {
    if (!contents.hasNext()) {
      return false;
    }
    current.close();
    Snapshot content = contents.next();
    if (content instanceof StoredBytes stored) {
      current = stored.openStream();
    } else {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      content.writeTo(new DataOutputStream(bytes));
      current = new ByteArrayInputStream(bytes.toByteArray());
    }
    return true;
  }
}
