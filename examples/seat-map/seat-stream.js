// Follows an event's seats on any of several replicas.
//
// EventSource would do for one replica. fetch also shows the heartbeats, so a replica that hangs is
// noticed, and it can send the token in a header.

export const SILENCE_TIMEOUT_MS = 6000;

export class Cluster {
  #urls;
  #headers;
  #urlIndex = 0;

  constructor(urls, token) {
    this.#urls = urls.map(normalizeUrl);
    this.#headers = token ? { authorization: `Bearer ${token}` } : {};
  }

  get url() {
    return this.#urls[this.#urlIndex];
  }

  selectNextReplica() {
    this.#urlIndex = (this.#urlIndex + 1) % this.#urls.length;
  }

  async readJson(path, parameters) {
    const query = new URLSearchParams(parameters);
    const response = await this.#fetchOk(`${path}?${query}`, AbortSignal.timeout(SILENCE_TIMEOUT_MS));
    return response.json();
  }

  /** Yields the stream's events as { event, id, data }, and {} for a heartbeat. It ends by throwing. */
  async *streamSeats(eventPath, lastEventId) {
    const abort = new AbortController();
    const startTimer = () => setTimeout(() => abort.abort(), SILENCE_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const query = new URLSearchParams({ resume_token: lastEventId });
      const response = await this.#fetchOk(`${eventPath}/seats/stream?${query}`, abort.signal);
      const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
      let input = "";
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        clearTimeout(timer);
        timer = startTimer();
        const blocks = (input + chunk.value).split("\n\n");
        input = blocks.pop();
        for (const message of blocks.map(parseEvent)) {
          if (message.event === "end") {
            throw new Refusal(message.data);
          }
          yield message;
        }
      }
      throw new Error("the connection has closed");
    } finally {
      clearTimeout(timer);
      abort.abort();
    }
  }

  async #fetchOk(path, signal) {
    const response = await fetch(this.url + path, { headers: this.#headers, signal });
    if (!response.ok) {
      throw new Refusal(await response.json());
    }
    return response;
  }
}

/** A response that is not ok. */
export class Refusal extends Error {
  constructor(response) {
    super(response.message ?? response.reason);
    this.outcome = response.outcome;
    this.reason = response.reason;
    this.index = response.index;
  }
}

/** Accepts an address as an address bar shows it: without a scheme, or with a final slash. */
function normalizeUrl(text) {
  const url = text.trim().replace(/\/+$/, "");
  return url.includes("://") ? url : `${location.protocol}//${url}`;
}

function parseEvent(block) {
  const message = {};
  for (const [, name, value] of block.matchAll(/^(event|id|data): (.*)$/gm)) {
    message[name] = name === "data" ? JSON.parse(value) : value;
  }
  return message;
}
