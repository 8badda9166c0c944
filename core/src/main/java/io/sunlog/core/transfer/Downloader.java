package io.sunlog.core.transfer;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs all of a replica's downloads. Those from one source share its bandwidth in the order of
 * their priorities, and then of their starts.
 */
public final class Downloader {
  private record Link(TransferPacer urgent, TransferPacer background) {}

  private final ReplicaContext context;
  private final List<Download> downloads = new ArrayList<>();
  private final @Nullable Link[] links;

  public Downloader(ReplicaContext context) {
    this.context = context;
    links = new Link[context.getReplicaCount()];
  }

  /** The caller must eventually {@link Download#cancel} the result. */
  public Download startDownload(TransferObject object, int source, Download.Priority priority) {
    Download download = new Download(context, object, priority);
    download.switchSource(source);
    downloads.add(download);
    return download;
  }

  public void handleChunk(int sender, Message.Chunk chunk) {
    dispatchResponse(sender, download -> download.handleChunk(sender, chunk));
  }

  public void handleLogChunk(int sender, Message.LogChunk chunk) {
    dispatchResponse(sender, download -> download.handleLogChunk(sender, chunk));
  }

  public void handleRefusal(int sender, Message.Refusal refusal) {
    downloads.forEach(download -> download.handleRefusal(sender, refusal));
  }

  /** Counts a part of a message as progress, as one chunk can take longer than the timeout. */
  public void recordPartialMessage(int sender) {
    for (Download download : downloads) {
      if (download.getSource() == sender) {
        download.recordProgress();
      }
    }
  }

  public void advanceTime() {
    downloads.removeIf(Download::isCancelled);
    downloads.forEach(Download::advanceTime);
    for (int peer = 0; peer < links.length; peer++) {
      Link link = links[peer];
      if (link != null && link.urgent().isStale() && link.background().isStale()) {
        links[peer] = null;
      }
    }
  }

  /** Sends the requests that are due. Call it after the owners have polled their downloads. */
  public void flush() {
    if (downloads.isEmpty()) {
      return;
    }
    downloads.removeIf(Download::isCancelled);
    downloads.sort(Comparator.comparing(download -> download.priority));
    for (Download download : downloads) {
      if (download.getSource() != Membership.NO_REPLICA) {
        Link link = getLink(download.getSource());
        download.sendRequests(
            download.priority == Download.Priority.URGENT ? link.urgent() : link.background());
      }
    }
  }

  private Link getLink(int source) {
    Link link = links[source];
    if (link == null) {
      link = new Link(new TransferPacer(context, true), new TransferPacer(context, false));
      links[source] = link;
    }
    return link;
  }

  /** A download is not idle while the responses that are queued before its own arrive. */
  private void dispatchResponse(
      int sender, Function<Download, TransferPacer.@Nullable Permit> handler) {
    for (Download download : downloads) {
      TransferPacer.Permit answered = download.isCancelled() ? null : handler.apply(download);
      if (answered != null) {
        downloads.stream()
            .filter(other -> other.getSource() == sender)
            .forEach(other -> other.recordQueueProgress(answered.sentNanos()));
      }
    }
  }
}
