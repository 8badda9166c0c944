import { ClusterTracker } from './cluster-tracker.js';
import { Endpoint, STATUS_REQUEST, WRONG_CLUSTER, type Exchange } from './endpoint.js';
import type { HttpRequest } from './http-request.js';
import { ResponseProgress } from './response-progress.js';
import { createUnknown, describeFailure, type Envelope } from './results.js';
import type { Credentials } from './types.js';
import { UploadProbe } from './upload-probe.js';

const FAILOVER_DELAY_MS = 1_000;
const ATTEMPT_TIMEOUT_MS = 8_000;
const MAX_COMPARISON_MS = 1_000;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1_000;

export const CLIENT_CLOSED = createUnknown('client_closed', 'close() was called');

export interface Delivery {
  response: Envelope;
  /** Whether an attempt other than the one that got `response` may take effect. */
  hasOtherAttempts: boolean;
}

/** Returns the delay before a retry, which doubles with `failureCount`, and has jitter. */
export function computeBackoffMs(failureCount: number): number {
  return Math.min(MIN_BACKOFF_MS * 2 ** (failureCount - 1), MAX_BACKOFF_MS) * (1 + Math.random());
}

/** Sends each request to the first endpoint that works, and retries it while its outcome is unknown. */
export class Router {
  readonly #endpoints: Endpoint[];
  readonly #closeListeners = new Set<() => void>();
  readonly #cluster: ClusterTracker;
  /** Resolves once requests may be sent to the cluster of the first status, or of most endpoints. */
  #comparison: Promise<void> | undefined;
  #hasComparedEndpoints = false;
  #isClosed = false;

  constructor(urls: readonly string[], credentials: Credentials, clusterId: string | undefined) {
    if (!Array.isArray(urls) || urls.length === 0) {
      throw new TypeError(`endpoints must be an array of at least one URL, but is ${JSON.stringify(urls)}`);
    }
    this.#cluster = new ClusterTracker(new Set(urls).size, clusterId);
    this.#endpoints = urls.map((url) => new Endpoint(url, credentials, this.#cluster));
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  /** Returns the endpoints in the caller's order, with the suspected ones last. */
  rankEndpoints(): Endpoint[] {
    this.#endpoints.forEach((endpoint) => endpoint.probeIfDue());
    return this.#endpoints.toSorted((first, second) => Number(first.isSuspected) - Number(second.isSuspected));
  }

  /** Learns the id that each request names, unless it is known. Returns the failure, if any. */
  async identifyCluster(deadlineMs: number): Promise<Envelope | undefined> {
    if (this.#cluster.clusterId === undefined) {
      const { response } = await this.#sendAttempts(STATUS_REQUEST, deadlineMs);
      if (response.outcome !== 'ok') return response;
    }
    if (this.#isClosed) return undefined;
    this.#comparison ??= this.#compareEndpoints();
    if (this.#hasComparedEndpoints) return undefined;
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<Envelope>((resolve) => {
      const failure = createUnknown('timeout', 'no result within timeoutMs; too few endpoints have named their cluster');
      timer = setTimeout(resolve, Math.max(0, deadlineMs - performance.now()), failure);
    });
    return Promise.race([this.#comparison.then(() => undefined), timeout]).finally(() => clearTimeout(timer));
  }

  /** Asks all endpoints for their cluster. TLS excludes another cluster, so it needs no answers. */
  #compareEndpoints(): Promise<void> {
    const answers = this.#endpoints.map((endpoint) => endpoint.identifyCluster());
    let failedCount = 0;
    return new Promise((resolve) => {
      const finishWait = () => {
        clearTimeout(timer);
        this.#hasComparedEndpoints = true;
        resolve();
      };
      const timer = setTimeout(finishWait, MAX_COMPARISON_MS).unref();
      if (this.#endpoints.every((endpoint) => endpoint.isSecure()) || this.#cluster.isConfirmed(0)) return finishWait();
      void Promise.all(answers).then(finishWait);
      for (const answer of answers) {
        void answer.then((isAnswered) => {
          if (!isAnswered) failedCount++;
          if (this.#cluster.isConfirmed(failedCount)) finishWait();
        });
      }
    });
  }

  async deliverRequest(request: HttpRequest, deadlineMs: number): Promise<Delivery> {
    const failure = await this.identifyCluster(deadlineMs);
    return failure ? { response: failure, hasOtherAttempts: false } : this.#sendAttempts(request, deadlineMs);
  }

  /**
   * Resends `request` unchanged, each time to the next endpoint. It does not wait for a silent
   * endpoint, but still takes its response: a copy of a write is harmless.
   */
  #sendAttempts(request: HttpRequest, deadlineMs: number): Promise<Delivery> {
    if (this.#isClosed) return Promise.resolve({ response: CLIENT_CLOSED, hasOtherAttempts: false });
    const endpoints = this.rankEndpoints();
    const attempts = new Map<Endpoint, Exchange<Envelope> & { progress: ResponseProgress; upload: UploadProbe }>();
    let nextIndex = 0;
    let attemptCount = 0;
    let failureCount = 0;
    let lastFailure: Envelope | undefined;
    let retryTimer: NodeJS.Timeout | undefined;

    return new Promise((resolve) => {
      const finishCall = (response: Envelope) => {
        clearTimeout(retryTimer);
        clearTimeout(deadlineTimer);
        this.#closeListeners.delete(abandonCall);
        attempts.forEach((attempt) => attempt.cancel());
        attempts.clear();
        resolve({ response, hasOtherAttempts: attemptCount > 1 });
      };
      const abandonCall = () => finishCall(CLIENT_CLOSED);
      const expireCall = () => {
        const cause = lastFailure ? `; the last attempt failed with ${describeFailure(lastFailure)}` : '';
        attempts.forEach((_, endpoint) => endpoint.markSuspected());
        finishCall(createUnknown('timeout', `no result within timeoutMs${cause}`));
      };
      const scheduleAttempt = (delayMs: number) => {
        clearTimeout(retryTimer);
        retryTimer = setTimeout(startAttempt, delayMs);
      };
      const handleResponse = (endpoint: Endpoint, response: Envelope) => {
        if (!attempts.delete(endpoint)) return;
        if (response.outcome !== 'unknown' || response.reason === 'session_expired') return finishCall(response);
        if (response.reason !== 'overloaded') endpoint.markSuspected();
        if (response.reason === WRONG_CLUSTER) void endpoint.identifyCluster();
        lastFailure = response;
        scheduleAttempt(computeBackoffMs(++failureCount));
      };
      const startAttempt = () => {
        const nowMs = performance.now();
        let isTransferring = false;
        for (const [endpoint, { progress, upload, cancel }] of attempts) {
          upload.sendProbeIfUploading(FAILOVER_DELAY_MS);
          const isUploading = upload.mayBeUploading();
          if (isUploading) progress.recordUpload();
          if (isUploading || progress.isOnSchedule(FAILOVER_DELAY_MS, deadlineMs)) isTransferring = true;
          else if (nowMs - progress.startMs > FAILOVER_DELAY_MS / 2) endpoint.markSuspected();
          if (nowMs - progress.lastActivityMs > ATTEMPT_TIMEOUT_MS) cancel();
        }
        scheduleAttempt(FAILOVER_DELAY_MS);
        // A copy would share this client's link with the transfer in progress.
        if (isTransferring || attempts.size === endpoints.length) return;
        let endpoint: Endpoint;
        do endpoint = endpoints[nextIndex++ % endpoints.length]!;
        while (attempts.has(endpoint));
        const progress = new ResponseProgress();
        const upload = new UploadProbe(endpoint, request, deadlineMs);
        upload.sendProbeIfUploading(FAILOVER_DELAY_MS);
        const exchange = endpoint.sendRequest(request, progress);
        attempts.set(endpoint, { ...exchange, progress, upload });
        attemptCount++;
        void exchange.response.then((response) => handleResponse(endpoint, response));
      };
      const deadlineTimer = setTimeout(expireCall, Math.max(0, deadlineMs - performance.now()));
      this.#closeListeners.add(abandonCall);
      startAttempt();
    });
  }

  close(): void {
    this.#isClosed = true;
    this.#closeListeners.forEach((listener) => listener());
    this.#endpoints.forEach((endpoint) => endpoint.close());
  }
}
