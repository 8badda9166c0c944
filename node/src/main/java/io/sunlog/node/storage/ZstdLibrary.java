package io.sunlog.node.storage;

import com.github.luben.zstd.util.Native;
import java.io.IOException;

/** The native Zstandard library, which is unpacked into the temporary directory. */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /** Loads the library, unless it is loaded. Its absence must never look like corruption. */
  public static void loadLibrary() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "cannot load the Zstandard library; set the JVM option -DZstdTempFolder to a writable"
              + " directory that allows execution: "
              + e.getMessage(),
          e);
    }
  }
}
