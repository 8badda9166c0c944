package io.sunlog.archive;

import io.sunlog.archive.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Asks {@code fails} before and after each change, so a failed change may have taken effect. */
record FaultyStore(ObjectStore store, BooleanSupplier fails) implements ObjectStore {
  @Override
  public String getLocation(String key) {
    return store.getLocation(key);
  }

  @Override
  public byte[] readObject(String key) throws IOException {
    return store.readObject(key);
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    injectFault();
    boolean created = store.createObject(key, content);
    injectFault();
    return created;
  }

  @Override
  public void replaceObject(String key, byte[] content) throws IOException {
    injectFault();
    store.replaceObject(key, content);
    injectFault();
  }

  @Override
  public void deleteObject(String key) throws IOException {
    injectFault();
    store.deleteObject(key);
    injectFault();
  }

  @Override
  public List<String> listNames(String directory, String afterName, String beforeName)
      throws IOException {
    return store.listNames(directory, afterName, beforeName);
  }

  @Override
  public void close() {}

  private void injectFault() throws IOException {
    if (fails.getAsBoolean()) {
      throw new IOException("injected fault");
    }
  }
}
