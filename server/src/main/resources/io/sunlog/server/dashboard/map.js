// Draws the regions with their replicas and demand, the write quorum and the forwarded writes.

import { createNode } from './dom.js';
import { formatCount, formatMillis, truncateText } from './format.js';
import { computeLayout, measureDistance } from './layout.js';
import { findRoundTrip, getRate, hasUnlinkedReplica } from './model.js';

const REPLICA_RADIUS = 10;
const LABEL_HEIGHT = 40;
const LABEL_WIDTH = 170;

/** The latest round trips, which outlast a region's outage, and the layout computed from some. */
let knownRoundTrips = [];
let layout = null;

export function renderMap(model, availableWidth, availableHeight) {
  const radius = Math.max(...model.regions.map(getRegionRadius));
  const cell = {
    width: Math.max(LABEL_WIDTH, 2 * radius + 30),
    height: 2 * radius + 2 * LABEL_HEIGHT + 6,
  };
  const neededArea = 1.6 * model.regions.length * cell.width * cell.height;
  const scale = Math.max(1, Math.sqrt(neededArea / (availableWidth * availableHeight)));
  const [width, height] = [availableWidth * scale, availableHeight * scale];
  const points = updateLayout(model, width, height, cell);
  const placed = model.regions.map((region, index) => ({
    ...region,
    ...points[index],
    radius: getRegionRadius(region),
    labelTop: isNearestBelow(points, points[index])
      ? -getRegionRadius(region) - LABEL_HEIGHT - 5
      : getRegionRadius(region) + 2,
  }));
  const home = placed.find((region) => region.name === model.leader?.region);
  const others = home ? placed.filter((region) => region !== home) : [];
  return createNode(
    'svg',
    { viewBox: `0 0 ${width} ${height}`, role: 'img', 'aria-label': 'Regions and replicas' },
    createNode('g', {}, placed.map(renderDemand)),
    createNode(
      'g',
      {},
      others.map((region) => renderLink(model, region, home)),
    ),
    createNode(
      'g',
      {},
      placed.map((region) => renderRegion(model, region)),
    ),
    createNode(
      'g',
      {},
      others.map((region) => renderRoundTrip(model, region, home, placed)),
    ),
  );
}

/** Keeps the layout until the size or a round trip changes significantly. */
function updateLayout(model, width, height, cell) {
  knownRoundTrips = model.regions.map((from, row) =>
    model.regions.map(
      (to, column) =>
        findRoundTrip(model, from, to) ??
        findRoundTrip(model, to, from) ??
        knownRoundTrips[row]?.[column] ??
        null,
    ),
  );
  const size = [width, height, model.regions.length].join();
  const hasChanged = (value, earlier) =>
    value != null && (earlier == null || Math.abs(value - earlier) > 15 + 0.3 * earlier);
  if (
    layout?.size !== size ||
    knownRoundTrips.some((values, row) =>
      values.some((value, column) => hasChanged(value, layout.roundTrips[row][column])),
    )
  ) {
    const points = computeLayout(knownRoundTrips, width, height, cell.width, cell.height);
    layout = { size, roundTrips: knownRoundTrips, points };
  }
  return layout.points;
}

/** A label goes on the side away from the nearest region, whose link matters most. */
function isNearestBelow(points, point) {
  const others = points.filter((other) => other !== point);
  others.sort((first, second) => measureDistance(point, first) - measureDistance(point, second));
  return others.length > 0 && others[0].y > point.y + LABEL_HEIGHT;
}

function getRingRadius(region) {
  const count = region.replicas.length;
  return count === 1 ? 0 : (REPLICA_RADIUS + 4) / Math.sin(Math.PI / count);
}

function getRegionRadius(region) {
  return Math.max(32, getRingRadius(region) + REPLICA_RADIUS + 9);
}

function hasQuorumMember(region) {
  return region.replicas.some((replica) => replica.in_quorum);
}

function renderDemand(region) {
  const r = region.share > 0 ? region.radius + 3 + 52 * region.share : region.radius;
  return createNode('circle', {
    class: 'demand',
    cx: region.x,
    cy: region.y,
    r,
    '--color': region.color,
  });
}

function renderLink(model, region, home) {
  const line = { x1: region.x, y1: region.y, x2: home.x, y2: home.y };
  return createNode(
    'g',
    { '--color': region.color },
    createNode('line', { ...line, class: hasQuorumMember(region) ? 'link quorum' : 'link' }),
    createNode('line', {
      ...line,
      class: 'flow',
      'stroke-width': region.traffic?.writes_per_second > 0 ? 2.5 + 7 * region.share : 0,
    }),
  );
}

function renderRoundTrip(model, region, home, placed) {
  const roundTrip = findRoundTrip(model, home, region);
  if (roundTrip == null) {
    return null;
  }
  const candidates = [0.5, 0.42, 0.58, 0.34, 0.66, 0.26, 0.74].map((share) => ({
    x: region.x + share * (home.x - region.x),
    y: region.y + share * (home.y - region.y),
  }));
  const coversRegion = (point, other) =>
    measureDistance(point, other) < other.radius + 24 ||
    (Math.abs(point.x - other.x) < LABEL_WIDTH / 2 + 20 &&
      Math.abs(point.y - other.y - other.labelTop - LABEL_HEIGHT / 2) < LABEL_HEIGHT / 2 + 9);
  const { x, y } =
    candidates.find((point) => !placed.some((other) => coversRegion(point, other))) ??
    candidates[0];
  return createNode(
    'g',
    {
      class: hasQuorumMember(region) ? 'round-trip quorum' : 'round-trip',
      transform: `translate(${x} ${y})`,
    },
    createNode('rect', { x: -27, y: -9, width: 54, height: 18, rx: 9 }),
    createNode('text', { y: 4 }, formatMillis(roundTrip)),
  );
}

function renderRegion(model, region) {
  const { traffic, radius, labelTop } = region;
  const isReachable = region.replicas.some((replica) => replica.state !== 'unreachable');
  const reachableText = hasUnlinkedReplica(region.replicas) ? 'unknown' : 'idle';
  const idleText = isReachable ? reachableText : 'unreachable';
  const isBusy = getRate(traffic) > 0;
  return createNode(
    'g',
    { class: 'region', transform: `translate(${region.x} ${region.y})`, '--color': region.color },
    createNode('circle', { class: isReachable ? 'outline' : 'outline unreachable', r: radius }),
    region.replicas.map((replica, index) => renderReplica(model, region, replica, index)),
    createNode(
      'text',
      { y: labelTop + (isBusy || labelTop > 0 ? 17 : 33) },
      createNode('tspan', { class: 'name' }, truncateText(region.name, 16)),
      createNode('tspan', { dx: 6 }, isBusy ? `${formatCount(getRate(traffic))}/s` : idleText),
    ),
    isBusy &&
      createNode(
        'text',
        { y: labelTop + 33, class: 'latency' },
        `write ${formatMillis(traffic.write_ms)} · read ${formatMillis(traffic.read_ms)}`,
      ),
  );
}

function renderReplica(model, region, replica, index) {
  const angle = Math.PI + (2 * Math.PI * index) / region.replicas.length;
  const [x, y] = [Math.cos(angle), Math.sin(angle)].map((value) => value * getRingRadius(region));
  return createNode(
    'g',
    {
      class: `replica ${replica.state}${replica.in_quorum ? ' quorum' : ''}`,
      transform: `translate(${x} ${y})`,
      'data-id': replica.id,
    },
    createNode('title', {}, `${replica.id}: ${replica.state.replace('_', ' ')}`),
    createNode('circle', {
      class: 'body',
      r: replica === model.leader ? REPLICA_RADIUS + 3 : REPLICA_RADIUS,
    }),
    replica === model.leader &&
      createNode('path', {
        class: 'star',
        d: 'M0-8 2.4-2.9 7.8-2.3 3.8 1.5 4.9 6.9 0 4.2-4.9 6.9-3.8 1.5-7.8-2.3-2.4-2.9z',
      }),
    model.countGrantedScopes(replica) > 0 &&
      createNode('circle', { class: 'grant', cx: 8, cy: -8, r: 5 }),
    replica.state === 'unreachable' &&
      createNode('path', { class: 'cross', d: 'M-4-4 4 4M4-4-4 4' }),
  );
}
