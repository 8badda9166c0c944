package io.sunlog.server.service;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.inventory.Command;
import io.sunlog.server.stream.StreamSource;
import io.sunlog.server.translation.FeedKeys;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.FeedVersions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the entries of the feed's end for a listener. */
final class LogSubscriber implements FeedTail.Subscriber {
  private final FeedTranslator translator;
  private final StreamSource.LogListener listener;
  private final List<StreamSource.EncodedEntry> entries = new ArrayList<>();

  LogSubscriber(FeedTranslator translator, StreamSource.LogListener listener) {
    this.translator = translator;
    this.listener = listener;
  }

  @Override
  public String getEventId() {
    return "";
  }

  @Override
  public void skipTo(long index) {
    entries.clear();
    finishBatch(index);
  }

  @Override
  public void acceptEntry(AppliedEntry entry, @Nullable Command command) {
    entries.add(
        new StreamSource.EncodedEntry(
            FeedKeys.listKeys(entry, command),
            FeedVersions.needsVersion2(command),
            translator.encodeEntry(entry, command)));
  }

  @Override
  public void finishBatch(long index) {
    listener.appendEntries(index + 1 - entries.size(), List.copyOf(entries));
    entries.clear();
  }
}
