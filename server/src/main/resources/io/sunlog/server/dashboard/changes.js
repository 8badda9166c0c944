// Renders the elections, the controller's decisions and the operator's constraints on them.

import { createNode } from './dom.js';
import { formatDuration, formatList, formatMillis, formatPercent } from './format.js';
import { sumValues } from './model.js';
import { renderName, renderReplicaName } from './panels.js';

/** An older explanation is marked as out of date. */
const MAX_EXPLANATION_AGE_SECONDS = 5;

/** Below this many operations a second, a share is the decayed remainder of earlier demand. */
const MIN_DESCRIBED_RATE = 1;

export function renderChanges(model) {
  const { explanation, age_seconds: ageSeconds } = model.controller ?? {};
  const changes = [
    ...model.status.elections.map((election) => ({
      ageSeconds: election.age_ms / 1000,
      node: renderElection(model, election),
    })),
    ...(explanation?.decisions ?? []).map((decision) => ({
      ageSeconds: decision.age_seconds + ageSeconds,
      node: renderDecision(model, decision, ageSeconds),
    })),
  ].sort((first, second) => first.ageSeconds - second.ageSeconds);
  return [
    renderControllerState(model),
    model.status.announcements.map((sale) => renderAnnouncement(model, sale)),
    (explanation?.open_sales ?? []).map((sale) => renderOpenSale(model, sale)),
    createNode(
      'ol',
      { tabindex: 0 },
      changes.map((change) => change.node),
    ),
  ];
}

function renderControllerState({ status: { policy }, controller }) {
  const pins = [
    policy.pinned_leader && `leader ${policy.pinned_leader}`,
    policy.pinned_replication_quorum && `write quorum ${policy.pinned_replication_quorum}`,
    policy.pinned_read_strategy && `${policy.pinned_read_strategy} reads`,
  ].filter(Boolean);
  return createNode(
    'p',
    { class: 'muted', id: 'waiting' },
    policy.paused && createNode('b', { class: 'caution' }, 'Paused. '),
    pins.length > 0 && createNode('b', {}, `Pinned: ${formatList(pins)}. `),
    policy.objective === 'mean' && createNode('b', {}, 'Objective: the mean latency. '),
    policy.excluded_leaders &&
      createNode(
        'b',
        {},
        `Excluded from leading: ${formatList(policy.excluded_leaders.split(','))}. `,
      ),
    describeController(controller),
  );
}

function describeController(controller) {
  if (!controller) {
    return 'The controller runs on the leader, which has not answered.';
  }
  return controller.age_seconds > MAX_EXPLANATION_AGE_SECONDS
    ? `The controller last answered ${formatDuration(controller.age_seconds)} ago.`
    : `The controller waits for ${controller.explanation.waiting_for}.`;
}

function renderElection(model, election) {
  const leaderlessMs = election.leaderless_ms;
  const duration =
    leaderlessMs < 10_000 ? formatMillis(leaderlessMs) : formatDuration(leaderlessMs / 1000);
  return createNode(
    'li',
    { class: election.cause === 'startup' ? 'election' : 'election unplanned' },
    createNode('time', {}, `${formatDuration(election.age_ms / 1000)} ago`),
    createNode(
      'p',
      {},
      createNode('span', { class: 'tag' }, 'Election'),
      renderReplicaName(model, election.leader),
      ` won term ${election.term}`,
    ),
    createNode(
      'p',
      { class: 'muted' },
      `Cause: ${election.description}.`,
      leaderlessMs > 0 && ` No leader for ${duration}.`,
    ),
  );
}

function renderAnnouncement(model, sale) {
  const seconds = sale.opens_in_ms / 1000;
  return createNode(
    'p',
    {},
    'An announced sale in ',
    renderName(sale.region, model.getRegionColor(sale.region)),
    seconds > 0 ? ` opens in ${formatDuration(seconds)}.` : ' has opened.',
    sale.conflict &&
      createNode('span', { class: 'caution' }, ` The announcement has ${sale.conflict}.`),
  );
}

function renderOpenSale(model, sale) {
  return createNode(
    'p',
    { class: 'open-sale' },
    'A sale is open in ',
    renderName(sale.region, model.getRegionColor(sale.region)),
    `. Its writes are predicted to take ${formatMillis(sale.write_ms)}.`,
  );
}

/** A write gains more from a near leader than a read, so the busiest region can be another. */
function describeLeaderDemand(model, { leader, demand }) {
  const region = model.replicas.find((replica) => replica.id === leader)?.region;
  const local = demand.find((entry) => entry.region === region);
  const shares = ['writes', 'reads'].flatMap((kind) => {
    const getKindRate = (entry) => entry?.[`${kind}_per_second`] ?? 0;
    const total = sumValues(demand, getKindRate);
    return total >= MIN_DESCRIBED_RATE
      ? [`${formatPercent(getKindRate(local) / total)} of the ${kind}`]
      : [];
  });
  return shares.length > 0 && `, with ${formatList(shares)} in ${region}`;
}

function renderDecision(model, decision, extraAgeSeconds) {
  const movesLeader = decision.leader !== decision.previous_leader;
  const changesQuorum = decision.replication_quorum !== decision.previous_replication_quorum;
  const observed = decision.observed_gain_ms;
  return createNode(
    'li',
    {},
    createNode('time', {}, `${formatDuration(decision.age_seconds + extraAgeSeconds)} ago`),
    createNode(
      'p',
      {},
      createNode('span', { class: 'tag' }, 'Planned'),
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
      decision.reason !== 'manual move' && describeLeaderDemand(model, decision),
      '.',
      createNode('br', {}),
      `Predicted gain ${formatMillis(decision.predicted_gain_ms)}`,
      observed == null ? '.' : `, observed ${formatMillis(observed)}.`,
    ),
  );
}
