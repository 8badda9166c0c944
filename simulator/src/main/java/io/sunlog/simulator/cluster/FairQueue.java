package io.sunlog.simulator.cluster;

import io.sunlog.core.model.message.Lane;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * One direction of an interface whose connections share its bandwidth equally, as under fq_codel.
 * It loses no packet, and a nearly idle connection sees no queue.
 */
final class FairQueue {
  static final int MAX_PACKET_BYTES = 1400;

  record Flow(int sender, int recipient, Lane lane) {}

  /** Packets leave in the order of {@code finishTag}, as in self-clocked fair queueing. */
  private record Packet(long finishTag, long sequence, int sizeBytes, Runnable departure) {}

  private final Scheduler scheduler;
  private final PriorityQueue<Packet> packets =
      new PriorityQueue<>(
          Comparator.comparingLong(Packet::finishTag).thenComparingLong(Packet::sequence));
  private final Map<Flow, Long> lastFinishTags = new HashMap<>();
  private double nanosPerByte;
  private long currentFinishTag;
  private long packetCount;
  private boolean transmitting;

  FairQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void setRate(long bytesPerSecond) {
    nanosPerByte = 1e9 / bytesPerSecond;
  }

  void removeLimit() {
    nanosPerByte = 0;
  }

  /** Returns whether a new packet would be delayed. */
  boolean isActive() {
    return nanosPerByte > 0 || transmitting;
  }

  /** Runs {@code departure} once the packet has been transmitted. */
  void enqueuePacket(Flow flow, int sizeBytes, Runnable departure) {
    if (!isActive()) {
      departure.run();
      return;
    }
    long finishTag = Math.max(currentFinishTag, lastFinishTags.getOrDefault(flow, 0L)) + sizeBytes;
    lastFinishTags.put(flow, finishTag);
    packets.add(new Packet(finishTag, packetCount++, sizeBytes, departure));
    if (!transmitting) {
      transmitNextPacket();
    }
  }

  private void transmitNextPacket() {
    Packet packet = packets.poll();
    transmitting = packet != null;
    if (packet != null) {
      currentFinishTag = packet.finishTag();
      scheduler.scheduleAction(
          Math.round(packet.sizeBytes() * nanosPerByte),
          () -> {
            packet.departure().run();
            transmitNextPacket();
          });
    }
  }
}
