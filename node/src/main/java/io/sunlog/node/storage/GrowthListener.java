package io.sunlog.node.storage;

import java.io.IOException;

/** Runs on the writing thread while a large file grows, and may free space for it. */
interface GrowthListener {
  GrowthListener NONE = () -> {};

  void handleGrowth() throws IOException;
}
