// index.html?event=E&replicas=URL,URL[#token=T] shows the live seats of the event E.

import { Cluster, Refusal, SILENCE_TIMEOUT_MS } from "./seat-stream.js";
import { SeatView } from "./seat-view.js";

const MAX_RANGE_SEATS = 100_000;
const STALE_READ = { max_staleness_ms: 3_600_000 };
const RETRY_DELAY_MS = 1000;
/** A heartbeat is due after 2 s. */
const LIVE_TIMEOUT_MS = 3000;
const STATUS_INTERVAL_MS = 250;
/** A cancellation changes no seat, so the stream does not carry it. */
const EVENT_READ_INTERVAL_MS = 30_000;

const query = new URLSearchParams(location.search);
const eventId = query.get("event");
const eventPath = `/v1/events/${encodeURIComponent(eventId)}`;
const token = new URLSearchParams(location.hash.slice(1)).get("token");
const cluster = new Cluster((query.get("replicas") ?? "").split(","), token);
const view = new SeatView(document.getElementById("sections"));
let lastEventId = "";
/** The log index of the drawn seats. */
let drawnIndex = 0;
/** The drawn seats include every write that was acknowledged before this time. */
let confirmedTimeMs = 0;
/** The time of the present stream's last message, or 0. */
let messageTimeMs = 0;
let eventReadTimeMs = 0;
/** The status while no seats are drawn. */
let emptyStatus = ["reconnecting", "Connecting"];

function showStatus(state, text) {
  const status = document.getElementById("status");
  status.dataset.state = state;
  if (status.textContent !== text) {
    status.textContent = text;
  }
}

function updateStatus() {
  if (view.seatCount === 0) {
    showStatus(...emptyStatus);
  } else if (Date.now() - messageTimeMs < LIVE_TIMEOUT_MS) {
    showStatus("live", `Live, from ${cluster.url}`);
  } else {
    const ageSeconds = Math.ceil((Date.now() - confirmedTimeMs) / 1000);
    showStatus("reconnecting", `Reconnecting. The map is up to ${ageSeconds} s old`);
  }
}

async function readSections(parameters) {
  const sections = [];
  let pageToken = "";
  do {
    const page = await cluster.readJson(`${eventPath}/map`, { ...parameters, page_token: pageToken });
    sections.push(...page.sections);
    pageToken = page.next_page_token;
  } while (pageToken);
  return sections;
}

function showTitle(isCancelled) {
  document.title = document.getElementById("title").textContent = isCancelled ? `${eventId} (cancelled)` : eventId;
}

async function refreshTitle() {
  const { cancelled } = await cluster.readJson(eventPath, { ...STALE_READ, sections: false });
  eventReadTimeMs = Date.now();
  showTitle(cancelled);
}

async function followSeats() {
  for await (const { event, id, data } of cluster.streamSeats(eventPath, lastEventId)) {
    const arrivalTimeMs = Date.now();
    if (event === "snapshot" || arrivalTimeMs - eventReadTimeMs > EVENT_READ_INTERVAL_MS) {
      await refreshTitle();
    }
    if (event === "snapshot") {
      // It can be of a new event with this id, which has other sections and as many seats.
      view.setSections(await readSections({}));
      view.setStates(data.states);
    } else if (event === "change") {
      view.applyChange(data);
    }
    lastEventId = id ?? lastEventId;
    drawnIndex = data?.index ?? drawnIndex;
    messageTimeMs = arrivalTimeMs;
    // A replica that lags further ends the stream.
    confirmedTimeMs = arrivalTimeMs - SILENCE_TIMEOUT_MS;
    updateStatus();
  }
}

/** Without a leader there is no stream, but a replica still has the seats. */
async function showStaleSeats() {
  const startTimeMs = Date.now();
  await refreshTitle();
  const sections = await readSections(STALE_READ);
  const seatCount = sections.reduce((sum, section) => sum + section.seats, 0);
  const ranges = [];
  for (let from = 0; from < seatCount; from += MAX_RANGE_SEATS) {
    ranges.push(await cluster.readJson(`${eventPath}/seats`, { ...STALE_READ, from }));
  }
  const index = Math.min(...ranges.map((range) => range.index));
  if (index > drawnIndex) {
    view.setSections(sections);
    view.setStates(ranges.map((range) => range.states).join(""));
    drawnIndex = index;
    lastEventId = "";
  }
  const stalenessMs = Math.max(...ranges.map((range) => range.staleness_ms ?? 0));
  confirmedTimeMs = Math.max(confirmedTimeMs, startTimeMs - stalenessMs);
  updateStatus();
}

function ignoreRefusal(failure) {
  if (!(failure instanceof Refusal)) {
    throw failure;
  }
}

async function watchEvent() {
  showTitle(false);
  updateStatus();
  const statusTimer = setInterval(updateStatus, STATUS_INTERVAL_MS);
  for (let wasLive = false; ; ) {
    try {
      if (!wasLive) {
        await showStaleSeats().catch(ignoreRefusal);
      }
      await followSeats();
    } catch (failure) {
      // not_found means a wrong path in this replica's address.
      if (failure instanceof Refusal && failure.outcome === "invalid" && failure.reason !== "not_found") {
        clearInterval(statusTimer);
        showStatus("failed", failure.message);
        return;
      } else if (failure instanceof Refusal && failure.outcome === "rejected") {
        view.setSections([]);
        showTitle(false);
        lastEventId = "";
        drawnIndex = failure.index ?? drawnIndex;
        emptyStatus = ["absent", "The event does not exist"];
      } else {
        emptyStatus = ["reconnecting", `Reconnecting after a failure of ${cluster.url}: ${failure.message}`];
      }
    }
    wasLive = messageTimeMs > 0;
    messageTimeMs = 0;
    updateStatus();
    cluster.selectNextReplica();
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS * (0.1 + Math.random())));
  }
}

// The token is read only at the start.
addEventListener("hashchange", () => location.reload());

if (eventId && query.get("replicas")) {
  watchEvent();
} else {
  showStatus("failed", "Open this page with ?event=EVENT&replicas=URL,URL");
}
