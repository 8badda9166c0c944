import { setTimeout as sleep } from 'node:timers/promises';
import { FEED_VERSION, ROUTES } from './generated/routes.js';
import { copyFields, encodeRequest, type Fields } from './http-request.js';
import { createUnknown, describeFailure, getOrThrow, type Envelope } from './results.js';
import { Router } from './router.js';
import { followSeats, type SeatStreamOptions, type SeatUpdate } from './seat-stream.js';
import { Session } from './session.js';
import type { Credentials, Methods, Ok, Operation, Request, Result, Unknown } from './types.js';

const MAX_WAITING_REQUESTS = 16_384;
const MAX_TIMER_MS = 2 ** 31 - 1;
const FEED_POLL_INTERVAL_MS = 100;

export interface ClientOptions extends Credentials {
  /** The HTTP addresses of replicas or gateways, nearest first, such as `http://10.0.0.1:7002`. */
  endpoints: readonly string[];
  /** Uses only the endpoints of this `cluster_id`. By default most endpoints decide, and the client follows a restore. */
  clusterId?: string;
  /** From a call to its result, retries included. Default: 15,000. */
  timeoutMs?: number;
  /** Each takes a connection. Up to 16,384 more wait in order. Default: 256. */
  maxConcurrentRequests?: number;
}

export type FeedOptions = Request<'readLog'> & {
  /** Ends the iteration. */
  signal?: AbortSignal;
};

export interface SunlogClient extends Methods {}

/** Fails over between replicas, and retries a write so that it takes effect at most once. */
export class SunlogClient {
  readonly #router: Router;
  readonly #session: Session;
  readonly #timeoutMs: number;
  readonly #waitingRequests: (() => void)[] = [];
  #availablePermits: number;

  static {
    for (const operation of Object.keys(ROUTES) as Operation[]) {
      Object.defineProperty(SunlogClient.prototype, operation, {
        configurable: true,
        writable: true,
        value(this: SunlogClient, request: object = {}) {
          return this.#callOperation(operation, request);
        },
      });
    }
  }

  /** Throws `TypeError` for a malformed option. It connects at the first request. */
  constructor({ endpoints, clusterId, timeoutMs = 15_000, maxConcurrentRequests = 256, token, ca }: ClientOptions) {
    this.#timeoutMs = requirePositive('timeoutMs', timeoutMs);
    this.#availablePermits = requirePositive('maxConcurrentRequests', maxConcurrentRequests);
    this.#router = new Router(endpoints, { token, ca }, clusterId);
    this.#session = new Session((deadlineMs) => this.#sendRequest('createClient', {}, deadlineMs, false));
  }

  /**
   * Sends a write again unchanged, which returns its first result. Any client can do so. One that
   * was never sent gets its identity now, so always resend the latest `Unknown`.
   */
  resendWrite<Name extends Operation>({ operation, request }: Unknown<Name>): Promise<Result<Name>> {
    return this.#callOperation(operation, request) as Promise<Result<Name>>;
  }

  /**
   * Yields the change feed's pages in order, and polls once it has reached the end. Save a page's
   * `next_index` to resume from. It never skips an entry: a gap, a refusal or an outage longer than
   * `timeoutMs` throws `SunlogError`.
   */
  async *followLog({ signal, ...request }: FeedOptions = {}): AsyncGenerator<Ok<'readLog'>, void> {
    const hasEnded = () => this.#router.isClosed || signal?.aborted;
    while (!hasEnded()) {
      const result = await this.readLog(request);
      if (hasEnded()) return;
      const page = getOrThrow(result);
      const hasAdvanced = page.next_index !== request.from;
      request.from = page.next_index;
      const isIdle = !hasAdvanced || page.next_index > page.index;
      if (hasAdvanced) yield page;
      if (isIdle) await sleep(FEED_POLL_INTERVAL_MS);
    }
  }

  /** Yields an event's seat states and their changes, through any failover. `SeatStates` applies them. */
  followSeats(eventId: string, options: SeatStreamOptions = {}): AsyncGenerator<SeatUpdate, void> {
    return followSeats(this.#router, eventId, options);
  }

  /** Pending calls become `unknown`, and the feeds and seat streams end. */
  close(): void {
    this.#router.close();
  }

  async #callOperation(operation: Operation, callerFields: object): Promise<Envelope> {
    const deadlineMs = performance.now() + this.#timeoutMs;
    const route = ROUTES[operation];
    let request: Fields;
    try {
      request = copyFields(callerFields);
      if (operation === 'readLog') request.feed_version ??= FEED_VERSION;
      encodeRequest(route, request);
    } catch (error) {
      return { outcome: 'invalid', reason: 'invalid_argument', message: (error as Error).message };
    }
    const response = await this.#executeWithPermit(() => {
      if (!route.isWrite || 'client_id' in request || 'sequence' in request) {
        // An earlier call or process may have sent a write that the caller has numbered.
        return this.#sendRequest(operation, request, deadlineMs, 'client_id' in request);
      }
      return this.#session.executeWrite(deadlineMs, (identity) =>
        this.#sendRequest(operation, Object.assign(request, identity), deadlineMs, false),
      );
    });
    return response.outcome === 'unknown' ? Object.assign({ operation, request }, response) : response;
  }

  async #sendRequest(operation: Operation, request: Fields, deadlineMs: number, isResend: boolean): Promise<Envelope> {
    if (performance.now() >= deadlineMs) return createUnknown('timeout', 'the request was not sent within timeoutMs');
    const route = ROUTES[operation];
    const { response, hasOtherAttempts } = await this.#router.deliverRequest(encodeRequest(route, request), deadlineMs);
    // Any other refusal describes one attempt, without consulting the log.
    const isFinal = response.outcome !== 'invalid' || response.reason === 'sequence_reused';
    if (isFinal || !route.isWrite) return response;
    // After a restore, the backup may contain the write.
    if (response.reason === 'invalid_client_id' && (isResend || hasOtherAttempts)) {
      return { ...response, outcome: 'unknown' };
    }
    return isResend || hasOtherAttempts ? createUnknown('unconfirmed', describeFailure(response)) : response;
  }

  /** A waiting request needs no timer, since those before it have earlier deadlines. */
  async #executeWithPermit(action: () => Promise<Envelope>): Promise<Envelope> {
    if (this.#availablePermits > 0) {
      this.#availablePermits--;
    } else if (this.#waitingRequests.length < MAX_WAITING_REQUESTS) {
      await new Promise<void>((resolve) => this.#waitingRequests.push(resolve));
    } else {
      return createUnknown('overloaded', `${MAX_WAITING_REQUESTS} requests are already waiting in this client`);
    }
    try {
      return await action();
    } finally {
      const next = this.#waitingRequests.shift();
      if (next) next();
      else this.#availablePermits++;
    }
  }
}

function requirePositive(name: string, value: number): number {
  if (!Number.isInteger(value) || value < 1 || value > MAX_TIMER_MS) {
    throw new TypeError(`${name} must be an integer from 1 to ${MAX_TIMER_MS}, but is ${value}`);
  }
  return value;
}
