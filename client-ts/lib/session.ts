import { createUnknown, describeFailure, hasSessionEnded, type Envelope } from './results.js';

/** The cluster keeps the results of this many sequences of a client id. */
const SEQUENCE_WINDOW = 1_024;
/** Above the inaccuracy of a timer. */
const MIN_REMAINING_MS = 10;

export type Identity = { client_id: string; sequence: number };

interface ClientState {
  clientId: string;
  nextSequence: number;
  /** By ascending sequence. */
  pendingWrites: Map<number, Promise<unknown>>;
}

/** Numbers writes. It takes a client id at its first write, and a new one after that has ended. */
export class Session {
  readonly #createClient: (deadlineMs: number) => Promise<Envelope>;
  #state: ClientState | undefined;
  #creation: Promise<Envelope> | undefined;

  constructor(createClient: (deadlineMs: number) => Promise<Envelope>) {
    this.#createClient = createClient;
  }

  /** Calls `sendWrite` with a new identity, or returns the reason why there is none. */
  async executeWrite(deadlineMs: number, sendWrite: (identity: Identity) => Promise<Envelope>): Promise<Envelope> {
    for (;;) {
      const state = this.#state;
      if (performance.now() >= deadlineMs) return createUnknown('timeout', 'the write was not sent within timeoutMs');
      if (!state) {
        const response = await (this.#creation ??= this.#acquireClientId(deadlineMs));
        // The creation has the deadline of the write that started it, which may be earlier.
        const hasTime = response.reason === 'timeout' && deadlineMs - performance.now() > MIN_REMAINING_MS;
        if (response.outcome === 'ok' || hasTime) continue;
        return { ...response, message: `the write was not sent, for lack of a client id: ${describeFailure(response)}` };
      }
      const [oldest] = state.pendingWrites;
      if (!oldest || state.nextSequence - oldest[0] < SEQUENCE_WINDOW) return this.#startWrite(state, sendWrite);
      await oldest[1];
    }
  }

  #startWrite(state: ClientState, sendWrite: (identity: Identity) => Promise<Envelope>): Promise<Envelope> {
    const sequence = state.nextSequence++;
    const write = sendWrite({ client_id: state.clientId, sequence }).then((response) => {
      state.pendingWrites.delete(sequence);
      if (hasSessionEnded(response) && this.#state === state) this.#state = undefined;
      return response;
    });
    state.pendingWrites.set(sequence, write);
    return write;
  }

  async #acquireClientId(deadlineMs: number): Promise<Envelope> {
    const response = await this.#createClient(deadlineMs);
    this.#creation = undefined;
    if (response.outcome === 'ok') {
      this.#state = { clientId: (response as Envelope & Identity).client_id, nextSequence: 1, pendingWrites: new Map() };
    }
    return response;
  }
}
