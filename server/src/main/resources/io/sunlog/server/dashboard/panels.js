// Renders the headline, the tiles and the tables.

import { createNode } from './dom.js';
import {
  formatCount,
  formatDuration,
  formatList,
  formatMillis,
  formatPercent,
  formatQuantity,
} from './format.js';
import { findBusiest, sumValues } from './model.js';

/** An older explanation is marked as out of date. */
const MAX_EXPLANATION_AGE_SECONDS = 5;

// A restored cluster's log indexes have 16 digits.
const LONG_NUMBER = /^[\d,]{12,}$/;

const READ_STRATEGIES = {
  regional: "the event's lease holder answers",
  lease: 'asks the leader, under a term lease',
  leader: 'asks the leader, and confirms its term',
  quorum: 'asks the nearest read quorum',
};

function renderName(text, color) {
  return createNode('b', { class: 'name', '--color': color }, text);
}

function renderReplicaName(model, id) {
  return renderName(id, model.getReplicaColor(id));
}

function renderTable(headings, rows) {
  return createNode(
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
}

export function renderHeadline(model) {
  const { status, replicas, leader } = model;
  if (!leader) {
    const voterCount = status.failures_tolerated + status.election_quorum;
    return [
      createNode(
        'b',
        { class: 'bad' },
        status.proxy_target ? 'No contact with a leader.' : 'No leader.',
      ),
      ` ${status.id} reaches ${formatQuantity(voterCount, 'voter')} of ${replicas.length} replicas,`,
      ` itself included, and an election needs ${status.election_quorum}. `,
      status.proxy_target
        ? `It sends its requests through ${status.proxy_target}.`
        : 'It completes no writes until there is one.',
    ];
  }
  const busiest = findBusiest(model.traffic);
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
      : 'There is no demand. ',
    renderReplicaName(model, leader.id),
    quorumNames.length > 0
      ? ` leads and commits on ${formatQuantity(status.replication_quorum, 'replica')} in ${
          quorumNames.length > 3 ? `${quorumNames.length} regions` : formatList(quorumNames)
        }.`
      : [
          ' was the last leader, but ',
          createNode('b', { class: 'bad' }, 'no write quorum is in reach.'),
        ],
    busiest?.write_ms != null && [
      ` A write in ${busiest.region} takes `,
      createNode('b', {}, formatMillis(busiest.write_ms)),
      '.',
    ],
  ];
}

export function renderTiles(model) {
  const { status, replicas } = model;
  const tolerated = status.failures_tolerated;
  const writeRate = sumValues(model.traffic, (traffic) => traffic.writes_per_second);
  const reachableCount = replicas.filter((replica) => replica.state !== 'unreachable').length;
  const tiles = [
    [
      'Leader',
      status.leader ?? 'none',
      status.handoff_target ? `handing off to ${status.handoff_target}` : `term ${status.term}`,
      !status.leader,
    ],
    [
      'Write quorum',
      `${status.replication_quorum} of ${replicas.length}`,
      `read ${status.read_quorum}, election ${status.election_quorum}`,
    ],
    [
      'Further failures tolerated',
      String(Math.max(0, tolerated)),
      tolerated < 0
        ? 'too few voters for an election'
        : `${reachableCount} of ${replicas.length} reachable`,
      tolerated < 0 || (tolerated === 0 && status.election_quorum < replicas.length),
    ],
    ['Operations a second', formatCount(model.totalRate), `${formatCount(writeRate)} writes`],
    [
      'Commit index',
      formatCount(status.commit_index),
      `${formatCount(status.pending_requests)} requests pending here`,
    ],
  ];
  return tiles.map(([label, value, note, isBad]) =>
    createNode(
      'div',
      { class: 'card' },
      createNode('dt', {}, label),
      createNode(
        'dd',
        {},
        createNode('b', { class: isBad ? 'bad' : LONG_NUMBER.test(value) ? 'long' : null }, value),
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
      formatCount(replica.state === 'unreachable' ? null : replica.lag_entries),
      formatMillis(replica.sync_ms),
      replica.state === 'unreachable'
        ? '–'
        : createNode(
            'span',
            { class: replica.restart_safe ? null : 'bad' },
            replica.restart_safe ? 'safe' : 'unsafe',
          ),
    ]),
  );
}

export function renderDecisions(model) {
  if (!model.controller) {
    return createNode(
      'p',
      { class: 'muted' },
      'The controller runs on the leader, which has not answered yet.',
    );
  }
  const { explanation, age_seconds: ageSeconds } = model.controller;
  const { policy } = model.status;
  const pins = [
    policy.pinned_leader && `leader ${policy.pinned_leader}`,
    policy.pinned_replication_quorum && `write quorum ${policy.pinned_replication_quorum}`,
    policy.pinned_read_strategy && `${policy.pinned_read_strategy} reads`,
  ].filter(Boolean);
  return [
    createNode(
      'p',
      { class: 'muted', id: 'waiting' },
      policy.paused && createNode('b', { class: 'bad' }, 'Paused. '),
      pins.length > 0 && createNode('b', {}, `Pinned: ${formatList(pins)}. `),
      ageSeconds > MAX_EXPLANATION_AGE_SECONDS
        ? `This list is ${formatDuration(ageSeconds)} old.`
        : `Waiting for ${explanation.waiting_for}.`,
    ),
    explanation.announced_sales.map((sale) => renderAnnouncement(model, sale, ageSeconds)),
    explanation.decisions.length === 0 && createNode('p', { class: 'muted' }, 'No decision yet.'),
    createNode(
      'ol',
      {},
      explanation.decisions
        .toReversed()
        .map((decision) => renderDecision(model, decision, ageSeconds)),
    ),
  ];
}

function renderAnnouncement(model, sale, extraAgeSeconds) {
  const seconds = sale.opens_in_seconds - extraAgeSeconds;
  return createNode(
    'p',
    {},
    'An announced sale in ',
    renderName(sale.region, model.getRegionColor(sale.region)),
    seconds > 0 ? ` opens in ${formatDuration(seconds)}.` : ' has opened.',
  );
}

function renderDecision(model, decision, extraAgeSeconds) {
  const movesLeader = decision.leader !== decision.previous_leader;
  const changesQuorum = decision.replication_quorum !== decision.previous_replication_quorum;
  const busiest = findBusiest(decision.demand);
  const observed = decision.observed_gain_ms;
  return createNode(
    'li',
    { '--color': model.getReplicaColor(decision.leader) },
    createNode('time', {}, `${formatDuration(decision.age_seconds + extraAgeSeconds)} ago`),
    createNode(
      'p',
      {},
      movesLeader && [
        'Leader ',
        renderReplicaName(model, decision.previous_leader),
        ' → ',
        renderReplicaName(model, decision.leader),
      ],
      changesQuorum && [
        movesLeader ? ', write quorum ' : 'Write quorum ',
        createNode(
          'b',
          {},
          `${decision.previous_replication_quorum} → ${decision.replication_quorum}`,
        ),
      ],
    ),
    createNode(
      'p',
      { class: 'muted' },
      `Reason: ${decision.reason}`,
      busiest && `, with ${formatPercent(busiest.share)} of the demand in ${busiest.region}`,
      '.',
      createNode('br', {}),
      `Predicted gain ${formatMillis(decision.predicted_gain_ms)}`,
      observed == null ? '.' : `, observed ${formatMillis(observed)}.`,
    ),
  );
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
