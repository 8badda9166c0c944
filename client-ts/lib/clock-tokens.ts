import type { Envelope } from './results.js';

const MAX_ELAPSED_MS = 5_000;
const MIN_INTERVAL_MS = 100;

/** The monotonic clock stops while the machine sleeps, and the wall clock can be set back. */
export interface Clocks {
  monotonicMs: number;
  wallMs: number;
}

export function readClocks(): Clocks {
  return { monotonicMs: performance.now(), wallMs: Date.now() };
}

function computeElapsedMs(start: Clocks, end: Clocks): number {
  return Math.ceil(Math.max(end.monotonicMs - start.monotonicMs, end.wallMs - start.wallMs));
}

/** The recent clock tokens of one replica. A read may use a lease only if it returns one. */
export class ClockTokens {
  #tokens: { value: string; sendTime: Clocks; usableMs: number }[] = [];

  /** Keeps the token of `response`, whose request was sent after `sendTime`. */
  recordResponse({ clock_token: value, clock_min_age_ms: minAgeMs = 0 }: Envelope, sendTime: Clocks): void {
    const newest = this.#tokens.at(-1);
    if (!value || (newest && computeElapsedMs(newest.sendTime, sendTime) < MIN_INTERVAL_MS)) return;
    this.#tokens = this.#tokens.filter((token) => computeElapsedMs(token.sendTime, sendTime) <= MAX_ELAPSED_MS);
    this.#tokens.push({ value, sendTime, usableMs: performance.now() + minAgeMs });
  }

  /** Returns the fields for a read that is sent at `now`, from the newest token that is old enough. */
  selectFields(now: Clocks): Record<string, string | number> {
    const token = this.#tokens.findLast(({ usableMs }) => usableMs <= now.monotonicMs);
    return token ? { clock_token: token.value, clock_elapsed_ms: computeElapsedMs(token.sendTime, now) } : {};
  }
}
