import http from 'node:http';
import https from 'node:https';
import { ClockTokens, readClocks } from './clock-tokens.js';
import type { ClusterStatus, ClusterTracker } from './cluster-tracker.js';
import { appendQuery, type HttpRequest } from './http-request.js';
import type { ResponseProgress } from './response-progress.js';
import { createUnknown, SunlogError, type Envelope } from './results.js';
import type { Credentials } from './types.js';

const PROBE_INTERVAL_MS = 1_000;
const PROBE_TIMEOUT_MS = 4_000;
/** Below the 300 s after which a server closes an idle connection. */
const IDLE_TIMEOUT_MS = 60_000;
const OUTCOMES = new Set(['ok', 'rejected', 'invalid', 'unknown']);
const STATUS_PATH = '/v1/status';

export const STATUS_REQUEST: HttpRequest = { method: 'GET', path: `${STATUS_PATH}?cached=true` };
export const WRONG_CLUSTER = 'wrong_cluster';

/** A request in flight. */
export interface Exchange<Response> {
  response: Promise<Response>;
  cancel(): void;
}

/** One replica or gateway, with its connections. */
export class Endpoint {
  readonly #url: URL;
  readonly #agent: http.Agent;
  readonly #headers: http.OutgoingHttpHeaders;
  readonly #clockTokens = new ClockTokens();
  readonly #cluster: ClusterTracker;
  #isSuspected = false;
  #identification: Promise<boolean> | undefined;
  #nextProbeMs = 0;

  constructor(url: string, { token, ca }: Credentials, cluster: ClusterTracker) {
    if (!/^https?:\/\//.test(url) || !URL.canParse(url) || new URL(url).pathname !== '/') {
      throw new TypeError(`an endpoint must be http://HOST:PORT or https://HOST:PORT, but is '${url}'`);
    }
    this.#url = new URL(url);
    this.#cluster = cluster;
    if (token !== undefined && !this.isSecure()) throw new TypeError(`a token needs https, but an endpoint is '${url}'`);
    this.#headers = token === undefined ? {} : { authorization: `Bearer ${token.trim()}` };
    http.validateHeaderValue('authorization', this.#headers.authorization ?? '');
    const options = { keepAlive: true, timeout: IDLE_TIMEOUT_MS };
    this.#agent = this.isSecure() ? new https.Agent({ ...options, ca }) : new http.Agent(options);
  }

  /** Whether it has failed, and has not reported since that it is ready. */
  get isSuspected(): boolean {
    return this.#isSuspected;
  }

  markSuspected(): void {
    this.#isSuspected = true;
  }

  /** Asks a suspected endpoint, in the background, whether it is ready again. */
  probeIfDue(): void {
    if (!this.#isSuspected || performance.now() < this.#nextProbeMs) return;
    this.#nextProbeMs = Infinity;
    void this.identifyCluster();
    void this.#sendProbe({ method: 'GET', path: '/readyz' }).then(({ outcome }) => {
      this.#isSuspected = outcome !== 'ok' || this.#findMismatch() !== undefined;
      this.#nextProbeMs = performance.now() + PROBE_INTERVAL_MS;
    });
  }

  /** Asks the endpoint which cluster it serves, and resolves to whether it has answered. */
  identifyCluster(): Promise<boolean> {
    this.#identification ??= this.#sendProbe(STATUS_REQUEST).then(({ outcome }) => {
      this.#identification = undefined;
      return outcome === 'ok';
    });
    return this.#identification;
  }

  /** A failure of the transport is the response `unknown`, with the reason `unreachable`. */
  sendRequest(request: HttpRequest, progress: ResponseProgress): Exchange<Envelope> {
    const mismatch = this.#findMismatch();
    if (mismatch) return { response: Promise.resolve(mismatch), cancel: () => {} };
    const { response, cancel } = this.#sendUnchecked(request, progress);
    return { response: response.then((envelope) => this.#findMismatch() ?? envelope), cancel };
  }

  /** Its `response` resolves at the response's head. */
  openStream(request: HttpRequest): Exchange<http.IncomingMessage> {
    const mismatch = this.#findMismatch();
    return mismatch ? { response: Promise.reject(new SunlogError(mismatch)), cancel: () => {} } : this.#openExchange(request);
  }

  #findMismatch(): Envelope | undefined {
    const message = this.#cluster.findMismatch(this.#url.origin);
    return message === undefined ? undefined : createUnknown(WRONG_CLUSTER, message);
  }

  async #sendProbe(request: HttpRequest): Promise<Envelope> {
    const probe = this.#sendUnchecked(request);
    const timer = setTimeout(probe.cancel, PROBE_TIMEOUT_MS).unref();
    return probe.response.finally(() => clearTimeout(timer));
  }

  #sendUnchecked(request: HttpRequest, progress?: ResponseProgress): Exchange<Envelope> {
    const sendTime = readClocks();
    const clockFields = request.takesClockToken ? this.#clockTokens.selectFields(sendTime) : {};
    const exchange = this.#openExchange({ ...request, path: appendQuery(request.path, clockFields) });
    const response = exchange.response.then((message) => readEnvelope(message, progress)).then(
      (envelope) => {
        this.#clockTokens.recordResponse(envelope, sendTime);
        if (request.path.startsWith(STATUS_PATH)) this.#cluster.recordStatus(this.#url.origin, envelope as ClusterStatus);
        return envelope;
      },
      (error: unknown) => this.describeError(error),
    );
    return { response, cancel: exchange.cancel };
  }

  #openExchange({ method, path, body }: HttpRequest): Exchange<http.IncomingMessage> {
    const headers = { ...this.#headers };
    if (body !== undefined) headers['content-type'] = 'application/json';
    if (this.#cluster.clusterId !== undefined) headers['sunlog-cluster-id'] = encodeURIComponent(this.#cluster.clusterId);
    const request = (this.isSecure() ? https : http).request(this.#url, { agent: this.#agent, method, path, headers });
    return {
      response: new Promise((resolve, reject) => request.on('response', resolve).on('error', reject).end(body)),
      cancel: () => request.destroy(new Error('no response in time')),
    };
  }

  describeError(error: unknown): Envelope {
    const { message, code } = error as NodeJS.ErrnoException;
    return createUnknown('unreachable', `${this.#url.origin}: ${message || code}`);
  }

  close(): void {
    this.#agent.destroy();
  }

  isSecure(): boolean {
    return this.#url.protocol === 'https:';
  }
}

/** Throws if the body is not a response of the API, such as a load balancer's error page. */
export async function readEnvelope(message: http.IncomingMessage, progress?: ResponseProgress): Promise<Envelope> {
  let body = '';
  progress?.recordHead(Number(message.headers['content-length'] ?? 0));
  for await (const chunk of message.setEncoding('utf8')) {
    body += chunk;
    progress?.recordBytes(Buffer.byteLength(chunk));
  }
  const envelope = body.startsWith('{') ? (JSON.parse(body) as Envelope) : undefined;
  if (!envelope || !OUTCOMES.has(envelope.outcome)) throw new Error(`HTTP ${message.statusCode} without an outcome`);
  return envelope;
}
