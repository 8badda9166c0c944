import type { IncomingMessage } from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';
import { readEnvelope, type Endpoint } from './endpoint.js';
import { encodeRequest } from './http-request.js';
import { SunlogError, type Envelope } from './results.js';
import { computeBackoffMs, type Router } from './router.js';
import type { Schemas } from './types.js';

const ROUTE = { method: 'GET', path: '/v1/events/{event_id}/seats/stream' } as const;
/** Three heartbeats. */
const SILENCE_TIMEOUT_MS = 6_000;

export interface SeatChange {
  index: number;
  seats: number[];
  state: Schemas['GetSeatResponse']['state'];
}

export type SeatUpdate =
  /** Replaces the map: one letter for each seat, `f`, `h`, `s` or `b`. It can come at any time. */
  | { type: 'snapshot'; index: number; states: string; resume_token: string }
  /** After all of `changes`, the map is exact as of `index`. */
  | { type: 'changes'; index: number; changes: SeatChange[]; resume_token: string }
  /** The connection has failed, so the map is stale until `resumed`. */
  | { type: 'interrupted'; cause: Envelope }
  | { type: 'resumed' };

export interface SeatStreamOptions {
  /** That of the last update applied. The stream then starts with the later changes, or with a snapshot. */
  resume_token?: string;
  /** Ends the iteration. */
  signal?: AbortSignal;
}

/** An event's seat states, from its updates. */
export class SeatStates {
  #letters = Buffer.alloc(0);
  #isCurrent = false;

  applyUpdate(update: SeatUpdate): void {
    this.#isCurrent = update.type !== 'interrupted';
    if (update.type === 'snapshot') this.#letters = Buffer.from(update.states, 'latin1');
    if (update.type !== 'changes') return;
    for (const { seats, state } of update.changes) {
      for (const seat of seats) this.#letters[seat] = state.charCodeAt(0);
    }
  }

  /** False before the first update, and during an interruption. */
  get isCurrent(): boolean {
    return this.#isCurrent;
  }

  /** Returns one letter for each seat: `f` (free), `h` (held), `s` (sold) or `b` (blocked). */
  getStates(): string {
    return this.#letters.toString('latin1');
  }
}

/**
 * Resumes at the next endpoint after a failure. Throws `SunlogError` for a refusal or a deleted event.
 *
 * @internal Its declaration would make the package's types need those of Node.js.
 */
export async function* followSeats(
  router: Router,
  eventId: string,
  { resume_token, signal }: SeatStreamOptions,
): AsyncGenerator<SeatUpdate, void> {
  let isInterrupted = false;
  let failureCount = 0;
  let endpoints: Endpoint[] = [];
  while (!router.isClosed && !signal?.aborted) {
    const failure = await router.identifyCluster(performance.now() + SILENCE_TIMEOUT_MS);
    if (router.isClosed || signal?.aborted) return;
    if (failure) {
      if (failure.outcome !== 'unknown') throw new SunlogError(failure);
      if (!isInterrupted) yield { type: 'interrupted', cause: failure };
      isInterrupted = true;
      continue;
    }
    if (endpoints.length === 0) endpoints = router.rankEndpoints();
    const endpoint = endpoints.shift()!;
    const exchange = endpoint.openStream(encodeRequest(ROUTE, { event_id: eventId, resume_token }));
    signal?.addEventListener('abort', exchange.cancel);
    // The timer runs only while this waits for the server, not for the consumer.
    let timer = setTimeout(exchange.cancel, SILENCE_TIMEOUT_MS);
    let cause: Envelope;
    try {
      const response = await exchange.response;
      if (response.statusCode !== 200) throw new SunlogError(await readEnvelope(response));
      for await (const updates of readUpdates(response)) {
        clearTimeout(timer);
        for (const update of updates ?? []) {
          if (signal?.aborted) return;
          resume_token = update.resume_token;
          yield update;
        }
        if (updates && isInterrupted) {
          yield { type: 'resumed' };
          isInterrupted = false;
          failureCount = 0;
        }
        timer = setTimeout(exchange.cancel, SILENCE_TIMEOUT_MS);
      }
      throw new Error('the server has closed the stream');
    } catch (error) {
      if (error instanceof SunlogError && error.response.outcome !== 'unknown') throw error;
      cause = error instanceof SunlogError ? error.response : endpoint.describeError(error);
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener('abort', exchange.cancel);
      exchange.cancel();
    }
    if (router.isClosed || signal?.aborted) return;
    if (cause.reason !== 'overloaded') endpoint.markSuspected();
    if (!isInterrupted) yield { type: 'interrupted', cause };
    isInterrupted = true;
    await sleep(computeBackoffMs(++failureCount));
  }
}

type MapUpdate = Extract<SeatUpdate, { resume_token: string }>;

/**
 * Yields the updates that each chunk completes: none for a heartbeat, and null for part of an
 * update. Throws at the event `end`.
 */
async function* readUpdates(response: IncomingMessage): AsyncGenerator<MapUpdate[] | null, void> {
  let input = '';
  let changes: SeatChange[] = [];
  for await (const chunk of response.setEncoding('utf8')) {
    const blocks = (input + chunk).split('\n\n');
    input = blocks.pop()!;
    const updates: MapUpdate[] = [];
    for (const block of blocks) {
      const { event, id, data } = Object.fromEntries(
        Array.from(block.matchAll(/^(event|id|data): (.*)$/gm), ([, name, value]) => [name, value]),
      );
      if (event === 'end') {
        if (updates.length > 0) yield updates;
        throw new SunlogError(JSON.parse(data));
      }
      if (event === 'snapshot') updates.push({ type: 'snapshot', ...JSON.parse(data), resume_token: id });
      if (event === 'change') changes.push(JSON.parse(data));
      // Only the last change of an index has an id.
      if (event === 'change' && id) {
        updates.push({ type: 'changes', index: changes.at(-1)!.index, changes, resume_token: id });
        changes = [];
      }
    }
    yield updates.length > 0 || (blocks.length > 0 && changes.length === 0) ? updates : null;
  }
}
