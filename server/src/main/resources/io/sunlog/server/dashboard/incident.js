// Renders the banner that says what is wrong, and what to do about it.

import { createNode } from './dom.js';

/** The title and the severity of each state of a diagnosis, except the healthy one. */
const STATES = {
  degraded: ['Serving, with faults', 'warning'],
  no_leader_link: ['This replica is cut from the leader', 'warning'],
  starting: ['Waiting for the cluster to form', 'warning'],
  electing: ['Electing a leader', 'warning'],
  no_quorum: ['No quorum', 'critical'],
  needs_recovery: ['Too many disks are lost', 'critical'],
  cut_off: ['This replica is cut off', 'warning'],
  stalled: ['This replica has stalled', 'warning'],
};

export function renderDiagnosis(model) {
  const { state, summary, advice, replicas, stale } = model.status.diagnosis;
  if (state === 'healthy') {
    return null;
  }
  const [title, severity] = STATES[state];
  return renderBanner(
    title,
    severity,
    [summary, stale && ' The grey figures below do not describe the cluster.'],
    advice,
    model.replicas.filter((replica) => stale && replicas.includes(replica.id)),
  );
}

/** `model` is the last one that the replica sent, or null. */
export function renderConnectionError(model, message) {
  const time = model && new Date(model.timeMs).toLocaleTimeString();
  return renderBanner(
    'This replica does not answer',
    'warning',
    [`The last request to it failed (${message}).`, model && ` The grey figures below are its view at ${time}.`],
    'Every other replica serves the same page.',
    model?.replicas.filter((replica) => replica.id !== model.status.id) ?? [],
  );
}

function renderBanner(title, severity, summary, advice, alternatives) {
  return createNode(
    'div',
    { class: `card banner ${severity}` },
    createNode('h2', {}, title),
    createNode('p', {}, summary),
    advice && createNode('p', { class: 'advice' }, renderCodeSpans(advice)),
    alternatives.length > 0 &&
      createNode(
        'p',
        { class: 'alternatives' },
        'Open instead: ',
        alternatives.map(renderDashboardLink),
      ),
  );
}

/** The text between two backticks is a command. */
function renderCodeSpans(text) {
  return text.split('`').map((part, index) => (index % 2 ? createNode('code', {}, part) : part));
}

function renderDashboardLink({ id, http_address: address }) {
  return address
    ? createNode('a', { href: `${location.protocol}//${address}/` }, id)
    : createNode('span', {}, id);
}
