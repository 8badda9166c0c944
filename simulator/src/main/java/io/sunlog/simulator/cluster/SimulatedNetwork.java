package io.sunlog.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.node.codec.MessageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The links between replicas. Each lane of a link keeps its order, unless {@link Noise} reorders
 * it. Cuts and rules apply when a message arrives, so they also affect messages that are in flight.
 */
public final class SimulatedNetwork {
  private static final int JITTER_DIVISOR = 25;
  private static final long PROGRESS_REPORT_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * Random faults of every link. A duplicate or reordered message is late by up to {@code
   * maxDelay}.
   */
  public record Noise(
      double lossProbability,
      double duplicationProbability,
      double reorderProbability,
      Duration maxDelay) {
    public static final Noise NONE = new Noise(0, 0, 0, Duration.ZERO);
  }

  /** Drops or holds the messages that match a predicate, until it is released. */
  public final class Rule {
    private final Predicate<Envelope> predicate;
    private final boolean holds;
    private final List<Envelope> held = new ArrayList<>();
    private int matchCount;

    private Rule(Predicate<Envelope> predicate, boolean holds) {
      this.predicate = predicate;
      this.holds = holds;
    }

    public int getMatchCount() {
      return matchCount;
    }

    public List<Envelope> getHeldMessages() {
      return List.copyOf(held);
    }

    /** Ends the rule, and delivers the held messages in order. Cuts and other rules still apply. */
    public void releaseMessages() {
      rules.remove(this);
      held.forEach(envelope -> scheduleDelivery(0, envelope));
      held.clear();
    }
  }

  private record Trigger(Predicate<Envelope> predicate, Runnable action) {}

  private final Environment environment;
  private final Consumer<Envelope> receiver;
  private final int replicaCount;
  private final MessageCodec codec;
  private final ByteBuf buffer = Unpooled.buffer();
  private final boolean[][] cut;
  private final long[][] extraDelayNanos;
  private final Map<Lane, long[][]> lastArrivalNanos = new EnumMap<>(Lane.class);
  private final List<SimulatedReplica> replicas = new ArrayList<>();
  private final List<Rule> rules = new ArrayList<>();
  private final List<Trigger> triggers = new ArrayList<>();
  private final BandwidthCaps caps = new BandwidthCaps();
  private final Map<FairQueue.Flow, Long> lastProgressNanos = new HashMap<>();
  private final FairQueue[] uplinks;
  private final FairQueue[] downlinks;
  private Noise noise = Noise.NONE;
  private UnaryOperator<Message> rewriter = UnaryOperator.identity();
  private int rewrittenSenders = ReplicaSets.EMPTY;
  private long transmitNanosPerByte;
  private boolean capsReportPartialMessages;
  private int unlimitedGroup = ReplicaSets.EMPTY;

  SimulatedNetwork(Environment environment, Consumer<Envelope> receiver) {
    this.environment = environment;
    this.receiver = receiver;
    replicaCount = environment.membership.getReplicaCount();
    codec = new MessageCodec(replicaCount);
    cut = new boolean[replicaCount][replicaCount];
    extraDelayNanos = new long[replicaCount][replicaCount];
    uplinks = new FairQueue[replicaCount];
    downlinks = new FairQueue[replicaCount];
    Arrays.setAll(uplinks, _ -> new FairQueue(environment.scheduler));
    Arrays.setAll(downlinks, _ -> new FairQueue(environment.scheduler));
    for (Lane lane : Lane.values()) {
      lastArrivalNanos.put(lane, new long[replicaCount][replicaCount]);
    }
  }

  public void cutOneWay(int sender, int recipient) {
    if (sender != recipient && environment.isTracing()) {
      environment.traceLine(sender, "FAULT cut to " + environment.membership.getId(recipient));
    }
    cut[sender][recipient] = true;
  }

  public void cutLink(int first, int second) {
    cutOneWay(first, second);
    cutOneWay(second, first);
  }

  /** Cuts every link between {@code replicas} and the others. */
  public void isolateReplicas(int... replicas) {
    for (int other = 0; other < replicaCount; other++) {
      int candidate = other;
      if (Arrays.stream(replicas).noneMatch(replica -> replica == candidate)) {
        Arrays.stream(replicas).forEach(replica -> cutLink(replica, candidate));
      }
    }
  }

  /** Adds {@code delay} to the messages that {@code sender} sends to {@code recipient} from now. */
  public void delayOneWay(int sender, int recipient, Duration delay) {
    environment.traceLine(
        sender, "FAULT delay " + delay + " to " + environment.membership.getId(recipient));
    extraDelayNanos[sender][recipient] = delay.toNanos();
  }

  /** Removes the cuts and delays between two replicas, in both directions. */
  public void healLink(int first, int second) {
    cut[first][second] = false;
    cut[second][first] = false;
    extraDelayNanos[first][second] = 0;
    extraDelayNanos[second][first] = 0;
  }

  /** Removes all cuts, delays and bandwidth caps. Rules and noise stay. */
  public void healAllLinks() {
    environment.traceLine(0, "FAULT all links healed");
    for (int replica = 0; replica < replicaCount; replica++) {
      Arrays.fill(cut[replica], false);
      Arrays.fill(extraDelayNanos[replica], 0);
      removeLimits(replica);
    }
  }

  public void setNoise(Noise noise) {
    environment.traceLine(0, "FAULT " + noise);
    this.noise = noise;
  }

  /** Limits each lane of each link to {@code bytesPerSecond}. The excess queues without bound. */
  public void limitBandwidth(long bytesPerSecond) {
    environment.traceLine(0, "FAULT bandwidth " + bytesPerSecond + " bytes a second");
    transmitNanosPerByte = Duration.ofSeconds(1).toNanos() / bytesPerSecond;
  }

  /**
   * Limits all that {@code replica} sends to {@code bytesPerSecond}, and likewise all that it
   * receives. A message that would queue for longer than {@code maxQueueDelay} is dropped.
   */
  public void capBandwidth(int replica, long bytesPerSecond, Duration maxQueueDelay) {
    environment.traceLine(replica, "FAULT cap of " + bytesPerSecond + " bytes a second");
    caps.setCap(replica, bytesPerSecond, maxQueueDelay);
  }

  /** Reports the partial messages of capped senders, as the transport and fair queues do. */
  public void reportPartialMessagesOfCaps() {
    capsReportPartialMessages = true;
  }

  /**
   * Limits all that {@code replica} sends to {@code bytesPerSecond}, with fair queueing and no
   * loss.
   */
  public void limitUplink(int replica, long bytesPerSecond) {
    environment.traceLine(replica, "FAULT uplink of " + bytesPerSecond + " bytes a second");
    uplinks[replica].setRate(bytesPerSecond);
  }

  /** Exempts the links within the set {@code replicas} from uplink and downlink limits. */
  public void exemptLinksFromLimits(int replicas) {
    unlimitedGroup = replicas;
  }

  /** Like {@link #limitUplink}, for all that {@code replica} receives. */
  public void limitDownlink(int replica, long bytesPerSecond) {
    environment.traceLine(replica, "FAULT downlink of " + bytesPerSecond + " bytes a second");
    downlinks[replica].setRate(bytesPerSecond);
  }

  /** Ends {@link #capBandwidth}, {@link #limitUplink} and {@link #limitDownlink}. */
  public void removeCap(int replica) {
    environment.traceLine(replica, "FAULT cap removed");
    removeLimits(replica);
  }

  private void removeLimits(int replica) {
    caps.removeCap(replica);
    uplinks[replica].removeLimit();
    downlinks[replica].removeLimit();
  }

  public Rule dropMessages(Predicate<Envelope> predicate) {
    rules.add(new Rule(predicate, false));
    return rules.getLast();
  }

  /** Drops the messages from and to {@code replica} whose encoding exceeds {@code maxBytes}. */
  public Rule dropLargeMessages(int replica, int maxBytes) {
    return dropMessages(
        envelope -> {
          if (envelope.sender() != replica && envelope.recipient() != replica) {
            return false;
          }
          codec.encodeMessage(envelope.message(), buffer.clear());
          return buffer.readableBytes() > maxBytes;
        });
  }

  public Rule holdMessages(Predicate<Envelope> predicate) {
    rules.add(new Rule(predicate, true));
    return rules.getLast();
  }

  /** Runs {@code action} once, just before the next matching message reaches its recipient. */
  public void runBeforeNextMessage(Predicate<Envelope> predicate, Runnable action) {
    triggers.add(new Trigger(predicate, action));
  }

  /** Replaces each message that reaches its recipient with the result of {@code rewriter}. */
  public void rewriteMessages(UnaryOperator<Message> rewriter) {
    rewriteMessagesFrom(~ReplicaSets.EMPTY, rewriter);
  }

  /** Like {@link #rewriteMessages}, for the messages of the set {@code senders}. */
  public void rewriteMessagesFrom(int senders, UnaryOperator<Message> rewriter) {
    rewrittenSenders = senders;
    this.rewriter = rewriter;
  }

  public void releaseAllRules() {
    rewriter = UnaryOperator.identity();
    List.copyOf(rules).forEach(Rule::releaseMessages);
  }

  /**
   * Closes the streams of {@code sender}, each after its last message. Each peer then reconnects,
   * which fails after a round trip if {@code refusesConnections}. A cut link passes on neither.
   */
  public void closeStreams(int sender, boolean refusesConnections) {
    long[] arrivals = Objects.requireNonNull(lastArrivalNanos.get(Lane.DATA))[sender];
    for (int peer = 0; peer < replicaCount; peer++) {
      long roundTripNanos = environment.options.topology.roundTripMicros()[sender][peer] * 1000L;
      long delayNanos = roundTripNanos / 2 + extraDelayNanos[sender][peer];
      long queuedNanos = arrivals[peer] - environment.scheduler.getNowNanos();
      scheduleLinkEvent(
          Math.max(delayNanos, queuedNanos) + 1, sender, peer, LinkEvent.DATA_STREAM_CLOSED);
      if (refusesConnections) {
        scheduleLinkEvent(delayNanos + roundTripNanos, sender, peer, LinkEvent.CONNECT_FAILED);
      }
    }
  }

  /** Tells both ends of each link of {@code replica} that its streams were opened again. */
  public void reopenStreams(int replica) {
    for (int peer = 0; peer < replicaCount; peer++) {
      if (peer != replica) {
        reportReopenedStreams(replica, peer);
        reportReopenedStreams(peer, replica);
      }
    }
  }

  private void reportReopenedStreams(int sender, int recipient) {
    ReplicaProcess process = replicas.get(recipient).getProcess();
    if (process != null) {
      for (Lane lane : Lane.values()) {
        process.receiveLinkEvent(sender, LinkEvent.getReopenedEvent(lane));
      }
    }
  }

  private void scheduleLinkEvent(long delayNanos, int sender, int recipient, LinkEvent event) {
    if (sender != recipient && !cut[sender][recipient]) {
      environment.scheduler.scheduleAction(
          delayNanos,
          () -> {
            ReplicaProcess process = replicas.get(recipient).getProcess();
            if (process != null && !cut[sender][recipient]) {
              process.receiveLinkEvent(sender, event);
            }
          });
    }
  }

  /** Adds the machine with the next index. */
  void addReplica(SimulatedReplica replica) {
    replicas.add(replica);
  }

  void sendMessage(int sender, long senderBootId, int recipients, Message message) {
    Message received = message;
    int sizeBytes = 0;
    if (environment.options.encodesMessages
        || transmitNanosPerByte > 0
        || caps.hasCaps()
        || usesFairQueue(sender, recipients)) {
      codec.encodeMessage(message, buffer.clear());
      sizeBytes = buffer.readableBytes();
      received = codec.decodeMessage(buffer);
    }
    long[] arrivals = Objects.requireNonNull(lastArrivalNanos.get(message.getLane()))[sender];
    for (int remaining = recipients; remaining != 0; remaining &= remaining - 1) {
      int recipient = Integer.numberOfTrailingZeros(remaining);
      if (!cut[sender][recipient] && !isDrawn(noise.lossProbability())) {
        Envelope envelope = new Envelope(sender, senderBootId, recipient, received);
        boolean exempt =
            ReplicaSets.contains(unlimitedGroup, sender)
                && ReplicaSets.contains(unlimitedGroup, recipient);
        if (!exempt && usesFairQueue(sender, ReplicaSets.of(recipient))) {
          sendPackets(envelope, arrivals, sizeBytes);
        } else {
          transmitMessage(envelope, arrivals, sizeBytes);
        }
      }
    }
  }

  private boolean usesFairQueue(int sender, int recipients) {
    boolean active = uplinks[sender].isActive();
    for (int remaining = recipients; remaining != 0; remaining &= remaining - 1) {
      active |= downlinks[Integer.numberOfTrailingZeros(remaining)].isActive();
    }
    return active;
  }

  /** Transmits {@code envelope} once its last packet has passed the queues at both ends. */
  private void sendPackets(Envelope envelope, long[] arrivals, int sizeBytes) {
    FairQueue.Flow flow =
        new FairQueue.Flow(envelope.sender(), envelope.recipient(), envelope.message().getLane());
    for (int offset = 0; offset < sizeBytes; offset += FairQueue.MAX_PACKET_BYTES) {
      int packetBytes = Math.min(FairQueue.MAX_PACKET_BYTES, sizeBytes - offset);
      Runnable arrival =
          offset + packetBytes == sizeBytes
              ? () -> {
                lastProgressNanos.put(flow, environment.scheduler.getNowNanos());
                transmitMessage(envelope, arrivals, sizeBytes);
              }
              : () -> reportPartialMessage(flow);
      uplinks[flow.sender()].enqueuePacket(
          flow,
          packetBytes,
          () -> downlinks[flow.recipient()].enqueuePacket(flow, packetBytes, arrival));
    }
  }

  /** Tells {@code recipient} that a part of a data message from {@code sender} has arrived. */
  public void reportPartialDataMessage(int sender, int recipient) {
    reportPartialMessage(new FairQueue.Flow(sender, recipient, Lane.DATA));
  }

  private void reportPartialMessage(FairQueue.Flow flow) {
    long nowNanos = environment.scheduler.getNowNanos();
    if (flow.lane() != Lane.CONTROL
        && nowNanos - lastProgressNanos.getOrDefault(flow, 0L) >= PROGRESS_REPORT_INTERVAL_NANOS) {
      lastProgressNanos.put(flow, nowNanos);
      scheduleLinkEvent(
          environment.options.topology.roundTripMicros()[flow.sender()][flow.recipient()] * 500L
              + extraDelayNanos[flow.sender()][flow.recipient()],
          flow.sender(),
          flow.recipient(),
          flow.lane() == Lane.DATA
              ? LinkEvent.PARTIAL_DATA_MESSAGE
              : LinkEvent.PARTIAL_BULK_MESSAGE);
    }
  }

  private void transmitMessage(Envelope envelope, long[] arrivals, int sizeBytes) {
    int recipient = envelope.recipient();
    long nowNanos = environment.scheduler.getNowNanos();
    long queueingNanos = caps.enqueueMessage(envelope.sender(), recipient, sizeBytes, nowNanos);
    if (queueingNanos == BandwidthCaps.DROPPED) {
      return;
    }
    if (capsReportPartialMessages) {
      FairQueue.Flow flow =
          new FairQueue.Flow(envelope.sender(), recipient, envelope.message().getLane());
      for (long remainingNanos = caps.computeTransmitNanos(envelope.sender(), sizeBytes);
          remainingNanos > PROGRESS_REPORT_INTERVAL_NANOS;
          remainingNanos -= PROGRESS_REPORT_INTERVAL_NANOS) {
        environment.scheduler.scheduleAction(
            queueingNanos - remainingNanos + PROGRESS_REPORT_INTERVAL_NANOS,
            () -> reportPartialMessage(flow));
      }
    }
    long baseNanos =
        environment.options.topology.roundTripMicros()[envelope.sender()][recipient] * 500L;
    long delayNanos =
        baseNanos
            + environment.random.nextLong(baseNanos / JITTER_DIVISOR + 1)
            + queueingNanos
            + extraDelayNanos[envelope.sender()][recipient];
    if (isDrawn(noise.duplicationProbability())) {
      scheduleDelivery(delayNanos + drawLateness(), envelope);
    }
    if (isDrawn(noise.reorderProbability())) {
      scheduleDelivery(delayNanos + drawLateness(), envelope);
      return;
    }
    long transmitNanos = sizeBytes * transmitNanosPerByte;
    arrivals[recipient] = Math.max(arrivals[recipient], nowNanos + delayNanos) + transmitNanos;
    scheduleDelivery(arrivals[recipient] - nowNanos, envelope);
  }

  private boolean isDrawn(double probability) {
    return probability > 0 && environment.random.nextDouble() < probability;
  }

  private long drawLateness() {
    return environment.random.nextLong(noise.maxDelay().toNanos() + 1);
  }

  private void scheduleDelivery(long delayNanos, Envelope envelope) {
    environment.scheduler.scheduleAction(delayNanos, () -> deliverMessage(envelope));
  }

  private void deliverMessage(Envelope envelope) {
    if (cut[envelope.sender()][envelope.recipient()]) {
      return;
    }
    for (Rule rule : rules) {
      if (rule.predicate.test(envelope)) {
        rule.matchCount++;
        if (rule.holds) {
          rule.held.add(envelope);
        }
        return;
      }
    }
    for (int slot = triggers.size() - 1; slot >= 0; slot--) {
      if (triggers.get(slot).predicate().test(envelope)) {
        triggers.remove(slot).action().run();
      }
    }
    receiver.accept(
        new Envelope(
            envelope.sender(),
            envelope.senderBootId(),
            envelope.recipient(),
            ReplicaSets.contains(rewrittenSenders, envelope.sender())
                ? rewriter.apply(envelope.message())
                : envelope.message()));
  }
}
