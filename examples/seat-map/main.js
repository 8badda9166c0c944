// index.html?event=E&replicas=URL,URL[#token=T] shows the live seats of the event E.

import { Cluster, Refusal } from "./seat-stream.js";
import { SeatView } from "./seat-view.js";

const MAX_RANGE_SEATS = 100_000;
const STALE_READ = { max_staleness_ms: 3_600_000 };
const RETRY_DELAY_MS = 1000;

const query = new URLSearchParams(location.search);
const eventId = query.get("event");
const eventPath = `/v1/events/${encodeURIComponent(eventId)}`;
const token = new URLSearchParams(location.hash.slice(1)).get("token");
const cluster = new Cluster((query.get("replicas") ?? "").split(","), token);
const view = new SeatView(document.getElementById("sections"));
let lastEventId = "";

function showStatus(state, text) {
  const status = document.getElementById("status");
  status.dataset.state = state;
  if (status.textContent !== text) {
    status.textContent = text;
  }
}

async function loadSections(parameters) {
  const sections = [];
  let pageToken = "";
  do {
    const page = await cluster.readJson(`${eventPath}/map`, { ...parameters, page_token: pageToken });
    sections.push(...page.sections);
    pageToken = page.next_page_token;
  } while (pageToken);
  view.setSections(sections);
}

async function followSeats() {
  for await (const { event, id, data } of cluster.streamSeats(eventPath, lastEventId)) {
    if (event === "snapshot") {
      if (data.states.length !== view.seatCount) {
        await loadSections({});
      }
      view.setStates(data.states);
    } else if (event === "change") {
      view.applyChange(data);
    }
    lastEventId = id ?? lastEventId;
    showStatus("live", `Live, from ${cluster.url}`);
  }
}

/** Without a leader there is no stream, but a replica still has the seats. */
async function showStaleSeats() {
  await loadSections(STALE_READ);
  let states = "";
  let stalenessMs = 0;
  for (let from = 0; from < view.seatCount; from += MAX_RANGE_SEATS) {
    const range = await cluster.readJson(`${eventPath}/seats`, { ...STALE_READ, from });
    states += range.states;
    stalenessMs = Math.max(stalenessMs, range.staleness_ms ?? 0);
  }
  view.setStates(states);
  showStatus("reconnecting", `Reconnecting. The map is up to ${Math.ceil(stalenessMs / 1000)} s old`);
}

async function watchEvent() {
  document.title = document.getElementById("title").textContent = eventId;
  showStatus("reconnecting", "Connecting");
  for (;;) {
    try {
      if (!lastEventId) {
        await showStaleSeats().catch(() => {});
      }
      await followSeats();
    } catch (failure) {
      if (failure instanceof Refusal && failure.outcome === "invalid") {
        showStatus("failed", failure.message);
        return;
      } else if (failure instanceof Refusal && failure.outcome === "rejected") {
        view.setSections([]);
        lastEventId = "";
        showStatus("absent", "The event does not exist");
      } else if (lastEventId || view.seatCount === 0) {
        showStatus("reconnecting", `Reconnecting after: ${failure.message}`);
      }
    }
    cluster.selectNextReplica();
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS * (0.1 + Math.random())));
  }
}

if (eventId && query.get("replicas")) {
  watchEvent();
} else {
  showStatus("failed", "Open this page with ?event=EVENT&replicas=URL,URL");
}
