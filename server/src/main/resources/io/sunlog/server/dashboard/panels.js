// Renders the headline, the tiles and the tables.

import { createNode } from './dom.js';
import { formatCount, formatList, formatMillis, formatPercent, formatQuantity } from './format.js';
import {
  findBusiest,
  getCompletedRate,
  hasUnlinkedReplica,
  isConnected,
  sumValues,
} from './model.js';

// A restored cluster's log indexes have 16 digits.
const LONG_NUMBER = /^[\d,]{12,}$/;

const READ_STRATEGIES = {
  regional: "the holder of the event's grant answers",
  lease: 'asks the leader, under a term lease',
  leader: 'asks the leader, and confirms its term',
  quorum: 'asks the nearest read quorum',
};

export function renderName(text, color) {
  return createNode('b', { class: 'name', '--color': color }, text);
}

export function renderReplicaName(model, id) {
  return renderName(id, model.getReplicaColor(id));
}

function renderTable(headings, rows) {
  const table = createNode(
    'table',
    {},
    createNode(
      'thead',
      {},
      createNode(
        'tr',
        {},
        headings.map((heading) => createNode('th', {}, heading)),
      ),
    ),
    createNode(
      'tbody',
      {},
      rows.map((cells) =>
        createNode(
          'tr',
          {},
          cells.map((cell) => createNode('td', {}, cell)),
        ),
      ),
    ),
  );
  return createNode('div', { class: 'scrollable' }, table);
}

export function renderHeadline(model) {
  const { status, leader } = model;
  if (!leader || !model.replicas.some((replica) => replica.in_quorum)) {
    return null;
  }
  const isDemandKnown = !hasUnlinkedReplica(model.replicas);
  const busiest = isDemandKnown ? findBusiest(model.traffic) : null;
  const quorumRegions = model.regions.filter((region) =>
    region.replicas.some((replica) => replica.in_quorum),
  );
  const quorumNames = quorumRegions.map((region) => region.name);
  return [
    busiest
      ? [
          renderName(busiest.region, model.getRegionColor(busiest.region)),
          ` has ${formatPercent(busiest.share)} of the demand. `,
        ]
      : isDemandKnown && 'There is no demand. ',
    renderReplicaName(model, leader.id),
    ` leads and commits on ${formatQuantity(status.replication_quorum, 'replica')} in ${
      quorumNames.length > 3 ? `${quorumNames.length} regions` : formatList(quorumNames)
    }.`,
    busiest?.write_ms != null && [
      ` A write in ${busiest.region} takes `,
      createNode('b', {}, formatMillis(busiest.write_ms)),
      '.',
    ],
  ];
}

export function renderTiles(model) {
  const { status, replicas } = model;
  const { leader, stale } = status.diagnosis;
  const tolerated = status.failures_tolerated;
  const completedRate = sumValues(model.traffic, getCompletedRate);
  const writeRate = sumValues(model.traffic, (traffic) => traffic.completed_writes_per_second);
  const failedRate = sumValues(model.traffic, (traffic) => traffic.failed_per_second);
  const describeCluster = (label, ...content) => (stale ? [label, 'unknown'] : [label, ...content]);
  const tiles = [
    describeCluster(
      'Leader',
      leader ?? 'none',
      status.handoff_target ? `handing off to ${status.handoff_target}` : `term ${status.term}`,
      !leader && 'bad',
    ),
    [
      'Write quorum',
      `${status.replication_quorum} of ${replicas.length}`,
      `read ${status.read_quorum}, election ${status.election_quorum}`,
    ],
    hasUnlinkedReplica(replicas)
      ? ['Failures tolerated', 'unknown']
      : describeCluster(
          'Failures tolerated',
          tolerated < 0 ? 'exceeded' : `${tolerated} more`,
          `${tolerated + status.election_quorum} of ${replicas.length} can vote`,
          tolerated < 0
            ? 'bad'
            : tolerated === 0 && status.election_quorum < replicas.length && 'caution',
        ),
    describeCluster(
      'Completed a second',
      formatCount(completedRate),
      formatQuantity(Math.round(writeRate), 'write'),
    ),
    describeCluster(
      'Failed a second',
      formatCount(failedRate),
      'timed out or refused',
      failedRate > 0 && 'bad',
    ),
    [
      'Commit index',
      formatCount(status.commit_index),
      !status.ready && status.lag > 0
        ? `${formatCount(status.lag)} behind`
        : `${formatCount(status.pending_requests)} pending here`,
    ],
  ];
  return tiles.map(([label, value, note, severity]) =>
    createNode(
      'div',
      { class: 'card' },
      createNode('dt', {}, label),
      createNode(
        'dd',
        {},
        createNode('b', { class: severity || (LONG_NUMBER.test(value) ? 'long' : null) }, value),
        createNode('small', {}, note),
      ),
    ),
  );
}

export function renderRegionLegend(model) {
  return model.regions.map((region) =>
    createNode(
      'li',
      {},
      createNode('i', { class: 'key color', '--color': region.color }),
      region.name,
    ),
  );
}

function formatLeases(model, replica) {
  const scopeCount = model.countGrantedScopes(replica);
  const leases = [
    scopeCount > 0 && formatQuantity(scopeCount, 'event'),
    replica.term_lease && 'term',
  ];
  return leases.filter(Boolean).join(', ') || '–';
}

export function renderReplicas(model) {
  const isKnown = (replica) => isConnected(replica) && !model.status.diagnosis.stale;
  return renderTable(
    ['Replica', 'State', 'Leases', 'Lag', 'fsync', 'Restart'],
    model.replicas.map((replica) => [
      renderReplicaName(model, replica.id),
      createNode(
        'span',
        { class: `state ${replica.state}${replica.in_quorum ? ' quorum' : ''}` },
        replica.state === 'follower' && replica.in_quorum
          ? 'in quorum'
          : replica.state.replace('_', ' '),
      ),
      formatLeases(model, replica),
      formatCount(isKnown(replica) ? replica.lag_entries : null),
      formatMillis(replica.sync_ms),
      !isKnown(replica)
        ? '–'
        : createNode(
            'span',
            { class: replica.restart_safe ? null : model.leader ? 'caution' : 'muted' },
            replica.restart_safe ? 'safe' : 'unsafe',
          ),
    ]),
  );
}

/** Names the replicas of each version, if there is more than one. */
export function renderVersions({ status }) {
  const idsByVersion = new Map();
  for (const { id, versions } of [status, ...status.peers].filter((replica) => replica.versions)) {
    const version = `${versions.software} (${formatVersions(versions)})`;
    idsByVersion.set(version, [...(idsByVersion.get(version) ?? []), id]);
  }
  const isMixed = idsByVersion.size > 1;
  const enabled = status.cluster_version;
  return createNode(
    'p',
    { id: 'versions', class: isMixed ? 'caution' : 'muted' },
    [...idsByVersion].map(
      ([version, ids]) => `Version ${version}${isMixed ? ` on ${formatList(ids)}` : ''}. `,
    ),
    enabled?.protocol > 0 &&
      (isMixed || formatVersions(enabled) !== formatVersions(status.versions)) &&
      `The log has enabled ${formatVersions(enabled)}.`,
  );
}

function formatVersions({ protocol, inventory }) {
  return `protocol ${protocol}, inventory ${inventory}`;
}

export function renderReads(model) {
  const predictions = model.controller?.explanation.present?.regions ?? [];
  const holderCount = model.replicas.filter((replica) => replica.term_lease).length;
  const grantCount = sumValues(model.status.lease_holders, (holder) => holder.grants);
  return [
    createNode(
      'p',
      { class: 'muted' },
      `Term lease held by ${holderCount} of ${model.replicas.length}. `,
      `${formatQuantity(grantCount, 'open grant')} of events to regions.`,
    ),
    renderTable(
      ['Region', 'Share by strategy', 'Mean', 'Predicted'],
      model.regions.map((region) => [
        renderName(region.name, region.color),
        renderStrategyShares(region.traffic?.reads_by_strategy ?? {}),
        formatMillis(region.traffic?.read_ms),
        formatMillis(predictions.find((prediction) => prediction.region === region.name)?.read_ms),
      ]),
    ),
    createNode(
      'ul',
      { class: 'legend' },
      Object.entries(READ_STRATEGIES).map(([strategy, meaning]) =>
        createNode(
          'li',
          {},
          createNode('i', { class: `key color strategy-${strategy}` }),
          `${strategy}: ${meaning}`,
        ),
      ),
    ),
  ];
}

function renderStrategyShares(readCounts) {
  const total = sumValues(Object.values(readCounts), (count) => count);
  if (total === 0) {
    return createNode('span', { class: 'muted' }, 'no reads');
  }
  return createNode(
    'div',
    { class: 'shares' },
    Object.keys(READ_STRATEGIES).map((strategy) => {
      const share = (readCounts[strategy] ?? 0) / total;
      const label = `${strategy} ${formatPercent(share)}`;
      return createNode(
        'span',
        { class: `strategy-${strategy}`, title: label, '--share': share },
        share >= 0.5 && label,
      );
    }),
  );
}
