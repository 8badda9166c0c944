package io.sunlog.bench.cluster;

import io.sunlog.bench.relay.BandwidthCap;
import io.sunlog.bench.relay.Impairment;
import io.sunlog.bench.relay.RelayClient;
import io.sunlog.bench.relay.RelayStatistics;
import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Cuts, delays, caps and heals the links of a running local cluster, through its relay. */
public final class LinkControl {
  private final Topology topology;
  private final RelayClient relay;

  LinkControl(Topology topology, RelayClient relay) {
    this.topology = topology;
    this.relay = relay;
  }

  /** Cuts the replicas from all others. {@code oneWay} stops only what they send. */
  public LinkFault isolateReplicas(Collection<String> replicaIds, boolean oneWay)
      throws IOException {
    return addLinkFault(replicaIds, getOtherIds(replicaIds), oneWay, /* cut= */ true, 0);
  }

  /** Cuts the replicas from the peers. {@code oneWay} stops only what the replicas send. */
  public LinkFault cutLinks(
      Collection<String> replicaIds, Collection<String> peerIds, boolean oneWay)
      throws IOException {
    return addLinkFault(replicaIds, peerIds, oneWay, /* cut= */ true, 0);
  }

  /**
   * Adds {@code extraMs} to the round trips between the replicas and the peers; no peers means all
   * other replicas. Each direction gets half, or with {@code oneWay}, what the replicas send all.
   */
  public LinkFault delayLinks(
      Collection<String> replicaIds, Collection<String> peerIds, double extraMs, boolean oneWay)
      throws IOException {
    FaultParameter.EXTRA_MS.validateValue(extraMs);
    Collection<String> peers = peerIds.isEmpty() ? getOtherIds(replicaIds) : peerIds;
    return addLinkFault(replicaIds, peers, oneWay, /* cut= */ false, extraMs / (oneWay ? 1 : 2));
  }

  /** Limits what each of the replicas sends to all other replicas, and what it receives. */
  public LinkFault capBandwidth(Collection<String> replicaIds, double megabitsPerSecond)
      throws IOException {
    FaultParameter.MBIT_S.validateValue(megabitsPerSecond);
    return new LinkFault(
        relay.addCaps(
            topology.validateIds(replicaIds).stream()
                .map(id -> new BandwidthCap(id, getOtherIds(List.of(id)), megabitsPerSecond))
                .toList()));
  }

  /** Ends one link fault. */
  public void healFault(LinkFault fault) throws IOException {
    relay.removeFault(fault.id());
  }

  /** Ends all link faults. */
  public void healLinks() throws IOException {
    relay.removeAllFaults();
  }

  /** Returns the relay's traffic and lateness. */
  public RelayStatistics getRelayStatistics() throws IOException {
    return relay.getStatistics();
  }

  /** Returns the TCP payload that replicas have sent to replicas of other regions so far. */
  public long countBytesBetweenRegions() throws IOException {
    Map<String, String> regionById = new HashMap<>();
    topology.replicas().forEach(replica -> regionById.put(replica.id(), replica.region()));
    long byteCount = 0;
    for (RelayStatistics.Traffic traffic : relay.getStatistics().traffic()) {
      String senderRegion = regionById.get(traffic.sender());
      String receiverRegion = regionById.get(traffic.receiver());
      if (senderRegion != null && receiverRegion != null && !senderRegion.equals(receiverRegion)) {
        byteCount += traffic.byteCount();
      }
    }
    return byteCount;
  }

  /** Starts a new interval for {@link RelayStatistics#sinceReset}. */
  public void resetRelayStatistics() throws IOException {
    relay.resetStatistics();
  }

  private LinkFault addLinkFault(
      Collection<String> replicaIds,
      Collection<String> peerIds,
      boolean oneWay,
      boolean cut,
      double extraDelayMs)
      throws IOException {
    Set<Impairment> impairments = new LinkedHashSet<>();
    for (String id : topology.validateIds(replicaIds)) {
      for (String peerId : topology.validateIds(peerIds)) {
        if (!id.equals(peerId)) {
          impairments.add(new Impairment(id, peerId, cut, extraDelayMs));
          if (!oneWay) {
            impairments.add(new Impairment(peerId, id, cut, extraDelayMs));
          }
        }
      }
    }
    if (impairments.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no link between the targets " + replicaIds + " and the peers " + peerIds);
    }
    return new LinkFault(relay.addFault(new ArrayList<>(impairments)));
  }

  private List<String> getOtherIds(Collection<String> replicaIds) {
    return topology.getReplicaIds().stream().filter(id -> !replicaIds.contains(id)).toList();
  }
}
