// Places regions in a plane so that their distances resemble their round trips.

import { sumValues } from './model.js';

const START_COUNT = 8;
const ITERATION_COUNT = 150;

/**
 * Returns a point for each row of the symmetric matrix `roundTrips`, within `width` by `height`.
 * Boxes of `cellWidth` by `cellHeight` around the points do not overlap if the area suffices. A null
 * round trip counts as the longest. The result depends on nothing but the arguments.
 */
export function computeLayout(roundTrips, width, height, cellWidth, cellHeight) {
  const longest = Math.max(1, ...roundTrips.flat());
  // The offset separates near neighbours, and keeps the order of all distances.
  const distances = roundTrips.map((row) => row.map((value) => 0.3 + (value ?? longest) / longest));
  const candidates = Array.from({ length: START_COUNT }, (_, start) =>
    minimizeStress(distances, start),
  );
  const best = candidates.reduce((kept, next) => (next.stress < 0.99 * kept.stress ? next : kept));
  const points = alignAxes(best.points);
  const bounds = {
    x: [cellWidth / 2, width - cellWidth / 2],
    y: [cellHeight / 2, height - cellHeight / 2],
  };
  scaleAxis(points, 'x', bounds.x);
  scaleAxis(points, 'y', bounds.y);
  separateCells(points, { x: cellWidth, y: cellHeight }, bounds);
  return points;
}

/** Stress majorization, from one of several fixed starting positions. */
function minimizeStress(distances, start) {
  const points = distances.map((_, index) => {
    const angle = index * (1 + 0.7 * start);
    return { x: Math.cos(angle), y: Math.sin(angle) };
  });
  for (let iteration = 0; points.length > 1 && iteration < ITERATION_COUNT; iteration++) {
    points.forEach((point, row) => {
      const target = { x: 0, y: 0 };
      points.forEach((other, column) => {
        if (other !== point) {
          const scale = distances[row][column] / (measureDistance(point, other) || 1);
          target.x += (other.x + (point.x - other.x) * scale) / (points.length - 1);
          target.y += (other.y + (point.y - other.y) * scale) / (points.length - 1);
        }
      });
      Object.assign(point, target);
    });
  }
  const errors = points.flatMap((point, row) =>
    points
      .slice(0, row)
      .map((other, column) => measureDistance(point, other) - distances[row][column]),
  );
  return { points, stress: sumValues(errors, (error) => error ** 2) };
}

export function measureDistance(first, second) {
  return Math.hypot(first.x - second.x, first.y - second.y);
}

/** Turns the longest axis horizontal, and mirrors so that the orientation is reproducible. */
function alignAxes(points) {
  const meanX = sumValues(points, ({ x }) => x) / points.length;
  const meanY = sumValues(points, ({ y }) => y) / points.length;
  const centered = points.map(({ x, y }) => ({ x: x - meanX, y: y - meanY }));
  const angle =
    Math.atan2(
      sumValues(centered, ({ x, y }) => 2 * x * y),
      sumValues(centered, ({ x, y }) => x * x - y * y),
    ) / 2;
  const [cosine, sine] = [Math.cos(angle), Math.sin(angle)];
  const turned = centered.map(({ x, y }) => ({
    x: x * cosine + y * sine,
    y: y * cosine - x * sine,
  }));
  const signX = turned[0].x > 0 ? -1 : 1;
  const signY = sumValues(turned, ({ y }) => y ** 3) < 0 ? -1 : 1;
  return turned.map(({ x, y }) => ({ x: x * signX, y: y * signY }));
}

function scaleAxis(points, axis, [low, high]) {
  const values = points.map((point) => point[axis]);
  const least = Math.min(...values);
  const extent = Math.max(...values) - least;
  for (const point of points) {
    point[axis] = low + (high - low) * (extent < 0.05 ? 0.5 : (point[axis] - least) / extent);
  }
}

function separateCells(points, cell, bounds) {
  for (let iteration = 0; iteration < 4 * ITERATION_COUNT; iteration++) {
    points.forEach((point, index) => {
      for (const other of points.slice(0, index)) {
        const offset = { x: (point.x - other.x) / cell.x, y: (point.y - other.y) / cell.y };
        const gap = Math.max(Math.abs(offset.x), Math.abs(offset.y));
        for (const axis of gap < 1 ? ['x', 'y'] : []) {
          const step = (cell[axis] * (1.02 - gap) * (offset[axis] || 0.01)) / (2 * gap + 0.01);
          point[axis] = clampValue(point[axis] + step, bounds[axis]);
          other[axis] = clampValue(other[axis] - step, bounds[axis]);
        }
      }
    });
  }
}

function clampValue(value, [low, high]) {
  return Math.min(high, Math.max(low, value));
}
