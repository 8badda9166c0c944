// Derives what the views share from a /v1/dashboard document.

/** Yellow marks the leader and the quorum, and red marks faults, so no region has them. */
const REGION_COLORS = ['#f07ce0', '#a494ff', '#3fb0ff', '#2fd0b5', '#9bd650', '#ff9f5d', '#c9b79c'];

export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/** Returns the operations a second of one region's traffic or demand, which may be missing. */
export function getRate(traffic) {
  return traffic ? traffic.reads_per_second + traffic.writes_per_second : 0;
}

/** Returns the requests a second that one region's gateways answered as ok or rejected. */
export function getCompletedRate(traffic) {
  return traffic.completed_reads_per_second + traffic.completed_writes_per_second;
}

export function isConnected(replica) {
  return replica.state !== 'unreachable' && replica.state !== 'no_link';
}

/** Returns whether one of `replicas` runs, but is omitted from this replica's figures. */
export function hasUnlinkedReplica(replicas) {
  return replicas.some((replica) => replica.state === 'no_link');
}

/** Returns the element with the highest rate and its share of all, or null if all are idle. */
export function findBusiest(traffic) {
  const total = sumValues(traffic, getRate);
  if (total === 0) {
    return null;
  }
  const busiest = traffic.reduce((best, next) => (getRate(next) > getRate(best) ? next : best));
  return { ...busiest, share: getRate(busiest) / total };
}

export function createModel(report, samples) {
  const { status, replicas, traffic, controller } = report;
  const totalRate = sumValues(traffic, getRate);
  const regions = [...new Set(replicas.map((replica) => replica.region))].map((name, index) => {
    const current = traffic.find((entry) => entry.region === name);
    return {
      name,
      color: REGION_COLORS[index] ?? `hsl(${(index * 137.5) % 360} 65% 62%)`,
      replicas: replicas.filter((replica) => replica.region === name),
      traffic: current,
      share: totalRate > 0 ? getRate(current) / totalRate : 0,
    };
  });
  return {
    status,
    replicas,
    regions,
    traffic,
    totalRate,
    samples,
    controller,
    timeMs: report.time_ms,
    leader: replicas.find((replica) => replica.id === status.diagnosis.leader),
    countGrantedScopes: (replica) =>
      status.lease_holders.find((holder) => holder.id === replica.id)?.scopes ?? 0,
    getRegionColor: (name) => regions.find((region) => region.name === name)?.color,
    getReplicaColor: (id) =>
      regions.find((region) => region.replicas.some((replica) => replica.id === id))?.color,
  };
}

/** Returns the least round trip between the replicas of two regions, or null if none is known. */
export function findRoundTrip(model, from, to) {
  const roundTrips = from.replicas
    .flatMap((source) =>
      to.replicas.map((peer) => source.round_trip_ms[model.replicas.indexOf(peer)]),
    )
    .filter((roundTrip) => roundTrip != null);
  return roundTrips.length > 0 ? Math.min(...roundTrips) : null;
}
