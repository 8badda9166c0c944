import http from 'node:http';
import https from 'node:https';
import { ClockTokens, readClocks } from './clock-tokens.js';
import { appendQuery, type HttpRequest } from './http-request.js';
import { createUnknown, type Envelope } from './results.js';

const PROBE_INTERVAL_MS = 1_000;
const PROBE_TIMEOUT_MS = 4_000;
/** Below the 300 s after which a server closes an idle connection. */
const IDLE_TIMEOUT_MS = 60_000;
const OUTCOMES = new Set(['ok', 'rejected', 'invalid', 'unknown']);

export interface Credentials {
  /** A token of a secured cluster. */
  token?: string;
  /** The PEM of the cluster's certificate authority. Default: the authorities of Node.js. */
  ca?: string;
}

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
  #isSuspected = false;
  #nextProbeMs = 0;

  constructor(url: string, { token, ca }: Credentials) {
    if (!/^https?:\/\//.test(url) || !URL.canParse(url) || new URL(url).pathname !== '/') {
      throw new TypeError(`an endpoint must be http://HOST:PORT or https://HOST:PORT, but is '${url}'`);
    }
    this.#url = new URL(url);
    if (token !== undefined && !this.#isSecure()) throw new TypeError(`a token needs https, but an endpoint is '${url}'`);
    this.#headers = token === undefined ? {} : { authorization: `Bearer ${token.trim()}` };
    http.validateHeaderValue('authorization', this.#headers.authorization ?? '');
    const options = { keepAlive: true, timeout: IDLE_TIMEOUT_MS };
    this.#agent = this.#isSecure() ? new https.Agent({ ...options, ca }) : new http.Agent(options);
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
    const probe = this.sendRequest({ method: 'GET', path: '/readyz' });
    const timer = setTimeout(probe.cancel, PROBE_TIMEOUT_MS).unref();
    void probe.response.then(({ outcome }) => {
      clearTimeout(timer);
      this.#isSuspected = outcome !== 'ok';
      this.#nextProbeMs = performance.now() + PROBE_INTERVAL_MS;
    });
  }

  /** A failure of the transport is the response `unknown`, with the reason `unreachable`. */
  sendRequest(request: HttpRequest): Exchange<Envelope> {
    const sendTime = readClocks();
    const clockFields = request.takesClockToken ? this.#clockTokens.selectFields(sendTime) : {};
    const exchange = this.openExchange({ ...request, path: appendQuery(request.path, clockFields) });
    const response = exchange.response.then(readEnvelope).then(
      (envelope) => {
        this.#clockTokens.recordResponse(envelope, sendTime);
        return envelope;
      },
      (error: unknown) => this.describeError(error),
    );
    return { response, cancel: exchange.cancel };
  }

  /** Its `response` resolves at the response's head. */
  openExchange({ method, path, body }: HttpRequest): Exchange<http.IncomingMessage> {
    const headers = body === undefined ? this.#headers : { ...this.#headers, 'content-type': 'application/json' };
    const request = (this.#isSecure() ? https : http).request(this.#url, { agent: this.#agent, method, path, headers });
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

  #isSecure(): boolean {
    return this.#url.protocol === 'https:';
  }
}

/** Throws if the body is not a response of the API, such as a load balancer's error page. */
export async function readEnvelope(message: http.IncomingMessage): Promise<Envelope> {
  let body = '';
  for await (const chunk of message.setEncoding('utf8')) body += chunk;
  const envelope = body.startsWith('{') ? (JSON.parse(body) as Envelope) : undefined;
  if (!envelope || !OUTCOMES.has(envelope.outcome)) throw new Error(`HTTP ${message.statusCode} without an outcome`);
  return envelope;
}
