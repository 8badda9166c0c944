// Polls the replica that served the page, and asks for a token if it needs one.

import { renderChanges } from './changes.js';
import { renderCharts } from './charts.js';
import { updateChildren } from './dom.js';
import { renderConnectionError, renderDiagnosis } from './incident.js';
import { renderMap } from './map.js';
import { createModel, findBusiest } from './model.js';
import {
  renderHeadline,
  renderReads,
  renderRegionLegend,
  renderReplicas,
  renderTiles,
  renderVersions,
} from './panels.js';

const POLL_INTERVAL_MS = 500;
const REQUEST_TIMEOUT_MS = 4000;
const HISTORY_MS = 300_000;
const MIN_VISIBLE_DEMAND_MS = 45_000;
const TOKEN_KEY = 'sunlog-token';
/** The token is the only part of the request that can exceed a size limit. */
const REFUSED_TOKEN_STATUSES = [401, 413];

const getElement = (id) => document.getElementById(id);

let samples = [];
let model = null;
let isAnswering = true;

function renderTitle() {
  const state = isAnswering ? model.status.diagnosis.state : 'no_answer';
  document.title = [state !== 'healthy' && state.replaceAll('_', ' '), model?.status.id, 'sunlog']
    .filter(Boolean)
    .join(' · ');
}

function renderPage() {
  if (!model || getElement('dashboard').hidden) {
    return;
  }
  const { status } = model;
  renderTitle();
  const readiness = status.ready
    ? ''
    : ` (not ready: ${status.not_ready_reason.replace('_', ' ')})`;
  updateChildren(
    getElement('source'),
    `Cluster ${status.cluster_id}, seen from ${status.id}${readiness}`,
  );
  updateChildren(getElement('headline'), renderHeadline(model));
  updateChildren(getElement('tiles'), renderTiles(model));
  updateChildren(getElement('region-legend'), renderRegionLegend(model));
  updateChildren(getElement('changes'), renderChanges(model));
  updateChildren(getElement('replicas'), renderReplicas(model), renderVersions(model));
  updateChildren(getElement('reads'), renderReads(model));
  const [map, charts] = [getElement('map'), getElement('charts')];
  updateChildren(map, renderMap(model, map.clientWidth, map.clientHeight));
  const windowSeconds = Number(getElement('window').value);
  updateChildren(
    charts,
    renderCharts(model, windowSeconds, charts.clientWidth, charts.clientHeight),
  );
}

/** A page that is opened after the demand has ended starts with a window that shows its end. */
function selectInitialWindow(timeMs) {
  const lastBusy = samples.findLast((sample) => findBusiest(sample.regions));
  const idleMs = lastBusy ? timeMs - lastBusy.time_ms : 0;
  const options = [...getElement('window').options];
  const fitting = options.find((option) => 1000 * option.value >= idleMs + MIN_VISIBLE_DEMAND_MS);
  (fitting ?? options.at(-1)).selected = true;
}

/** `banner` is null if there is no incident. The figures are grey if `isStale`. */
function showIncident(banner, isStale) {
  updateChildren(getElement('incident'), banner);
  getElement('dashboard').classList.toggle('incident', Boolean(banner));
  getElement('dashboard').classList.toggle('stale', isStale);
}

/** Resolves when the operator has entered a token. */
async function promptForToken(errorMessage) {
  const form = getElement('token-form');
  sessionStorage.removeItem(TOKEN_KEY);
  showIncident(null, false);
  getElement('change-token').hidden = true;
  updateChildren(getElement('token-error'), errorMessage);
  getElement('dashboard').hidden = true;
  form.hidden = false;
  getElement('token').focus();
  await new Promise((resolve) => form.addEventListener('submit', resolve, { once: true }));
  sessionStorage.setItem(TOKEN_KEY, getElement('token').value.trim());
  form.reset();
  form.hidden = true;
}

/** Returns the replica's document, or throws an error that says why there is none. */
async function fetchReport() {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    if (/[^ -~]/.test(token ?? '')) {
      await promptForToken('The token was refused: it must consist of printable ASCII characters');
      continue;
    }
    const response = await fetch(`v1/dashboard?after=${samples.at(-1)?.time_ms ?? 0}`, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    if (response.ok) {
      return body;
    }
    if (!REFUSED_TOKEN_STATUSES.includes(response.status)) {
      throw new Error(body.message);
    }
    await promptForToken(token && `The token was refused: ${body.message}`);
  }
}

async function refreshPage() {
  let report;
  try {
    report = await fetchReport();
  } catch (error) {
    isAnswering = false;
    renderTitle();
    showIncident(renderConnectionError(model, error.message), true);
    return;
  }
  isAnswering = true;
  // A replica that restarts with an earlier clock would otherwise add no samples.
  samples = [...samples, ...report.samples].filter(
    (sample) => sample.time_ms > report.time_ms - HISTORY_MS && sample.time_ms <= report.time_ms,
  );
  if (!model) {
    selectInitialWindow(report.time_ms);
  }
  model = createModel(report, samples);
  showIncident(renderDiagnosis(model), model.status.diagnosis.stale);
  getElement('change-token').hidden = !sessionStorage.getItem(TOKEN_KEY);
  getElement('dashboard').hidden = false;
  renderPage();
}

async function pollReplica() {
  try {
    if (!document.hidden) {
      await refreshPage();
    }
  } finally {
    setTimeout(pollReplica, POLL_INTERVAL_MS);
  }
}

addEventListener('resize', renderPage);
getElement('window').addEventListener('change', renderPage);
getElement('change-token').addEventListener('click', () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
getElement('token-form').addEventListener('submit', (event) => event.preventDefault());
pollReplica();
