package io.sunlog.node.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The base class of a decorator: it forwards each call to {@code delegate}. */
public abstract class ForwardingFileSystem implements FileSystem {
  private final FileSystem delegate;

  protected ForwardingFileSystem(FileSystem delegate) {
    this.delegate = delegate;
  }

  @Override
  public String getPath(String name) {
    return delegate.getPath(name);
  }

  @Override
  public Closeable lockDirectory() throws IOException {
    return delegate.lockDirectory();
  }

  @Override
  public @Nullable Closeable tryLockFile(String name) throws IOException {
    return delegate.tryLockFile(name);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return delegate.listFiles();
  }

  @Override
  public File createFile(String name) throws IOException {
    return delegate.createFile(name);
  }

  @Override
  public File openFile(String name) throws IOException {
    return delegate.openFile(name);
  }

  @Override
  public long readFileSize(String name) throws IOException {
    return delegate.readFileSize(name);
  }

  @Override
  public boolean isVolumeFull() {
    return delegate.isVolumeFull();
  }

  @Override
  public FileId getFileId(String name) throws IOException {
    return delegate.getFileId(name);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    delegate.renameFile(source, target);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    delegate.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    delegate.syncDirectory();
  }
}
