package io.sunlog.inventory;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;

/** Reads the concatenation of an event's parts, from memory or from disk, one at a time. */
final class PartsInput extends InputStream {
  private final Iterator<EventPart> parts;
  private InputStream current = InputStream.nullInputStream();

  PartsInput(List<EventPart> parts) {
    this.parts = parts.iterator();
  }

  @Override
  public int read() throws IOException {
    return selectPart().read();
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    return selectPart().read(bytes, offset, length);
  }

  private InputStream selectPart() throws IOException {
    if (current.available() == 0 && parts.hasNext()) {
      EventPart part = parts.next();
      ByteArrayOutputStream bytes = new ByteArrayOutputStream(part.getLength());
      part.getContent().writeTo(new DataOutputStream(bytes));
      current = new ByteArrayInputStream(bytes.toByteArray());
    }
    return current;
  }
}
