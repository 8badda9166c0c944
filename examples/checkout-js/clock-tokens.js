const MAX_ELAPSED_MS = 5_000;
const MIN_INTERVAL_MS = 100;

/** The monotonic clock stops while the machine sleeps, and the wall clock can be set back. */
export function readClocks() {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

function computeElapsedMs(start, end) {
  return Math.ceil(Math.max(end.monotonicMs - start.monotonicMs, end.wallMs - start.wallMs));
}

/** The recent clock tokens of one replica. A read may use a lease only if it returns one. */
export class ClockTokens {
  #tokens = [];

  /** Keeps the token of `response`, whose request was sent after `sendTime`. */
  recordResponse({ clockToken, clockMinAgeMs }, sendTime) {
    const newest = this.#tokens.at(-1);
    if (!clockToken || (newest && computeElapsedMs(newest.sendTime, sendTime) < MIN_INTERVAL_MS)) return;
    this.#tokens = this.#tokens.filter((token) => computeElapsedMs(token.sendTime, sendTime) <= MAX_ELAPSED_MS);
    this.#tokens.push({ clockToken, sendTime, usableMs: performance.now() + clockMinAgeMs });
  }

  /** Returns the fields for a read that is sent at `now`, from the newest token that is old enough. */
  selectFields(now) {
    const token = this.#tokens.findLast(({ usableMs }) => usableMs <= now.monotonicMs);
    return token ? { clockToken: token.clockToken, clockElapsedMs: computeElapsedMs(token.sendTime, now) } : {};
  }
}
