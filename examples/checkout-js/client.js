// Unary calls with failover, on the stock gRPC library.
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';
import { ClockTokens, readClocks } from './clock-tokens.js';

const ATTEMPT_TIMEOUT_MS = 8_000;
const FAILOVER_DELAY_MS = 1_000;
const TIMEOUT_MS = 15_000;
const PROTO_DIRECTORY = fileURLToPath(new URL('../../api/src/main/proto', import.meta.url));

const { Sunlog } = grpc.loadPackageDefinition(
  protoLoader.loadSync('sunlog/v1/sunlog.proto', {
    includeDirs: [PROTO_DIRECTORY],
    longs: String,
    enums: String,
    defaults: true,
  }),
).sunlog.v1;

/** An eviction or a `sunlog recover` expires a client id, and a restore invalidates it. */
export function hasSessionEnded(response) {
  return ['session_expired', 'invalid_client_id'].includes(response.reason);
}

export class Client {
  #stubs;
  #clockTokens;
  #stubIndex = 0;
  #openCalls = new Set();
  #metadata = new grpc.Metadata();

  /** With `tokenFile` it uses TLS, and trusts `caFile` or else the system's authorities. */
  constructor(endpoints, { caFile, tokenFile }) {
    let credentials = grpc.credentials.createInsecure();
    if (tokenFile) {
      credentials = grpc.credentials.createSsl(caFile ? readFileSync(caFile) : null);
      this.#metadata.set('authorization', `Bearer ${readFileSync(tokenFile, 'utf8').trim()}`);
    }
    this.#stubs = endpoints.map((endpoint) => new Sunlog(endpoint, credentials));
    this.#clockTokens = endpoints.map(() => new ClockTokens());
  }

  /**
   * Returns a response that is ok, rejected, ends the session or reports a gap in the change feed,
   * and throws on any other. While the outcome is unknown it resends `request` unchanged, each time
   * to the next replica. It does not wait for a silent replica, but still takes its response: a
   * copy of a write is harmless.
   */
  async callMethod(method, request) {
    const deadline = performance.now() + TIMEOUT_MS;
    const attempts = new Map();
    let failure = { reason: 'timeout', message: `no result within ${TIMEOUT_MS} ms` };
    let delayMs = 20;
    for (let next = this.#stubIndex; performance.now() < deadline; next = (next + 1) % this.#stubs.length) {
      if (!attempts.has(next)) attempts.set(next, this.#executeAttempt(next, method, request, deadline));
      const attempt = await Promise.race([...attempts.values(), sleep(FAILOVER_DELAY_MS, null, { ref: false })]);
      if (!attempt) continue;
      const { stubIndex, response } = attempt;
      attempts.delete(stubIndex);
      if (['OUTCOME_OK', 'OUTCOME_REJECTED'].includes(response.outcome) || hasSessionEnded(response) || response.logPage) {
        this.#stubIndex = stubIndex;
        return response;
      }
      failure = response;
      if (response.outcome === 'OUTCOME_INVALID') break;
      await sleep(Math.max(0, Math.min(delayMs * (1 + Math.random()), deadline - performance.now())));
      delayMs = Math.min(2 * delayMs, 1_000);
    }
    throw new Error(`${method}: ${failure.reason}: ${failure.message}`);
  }

  async #executeAttempt(stubIndex, method, request, deadline) {
    const stub = this.#stubs[stubIndex];
    const options = { deadline: Date.now() + Math.min(ATTEMPT_TIMEOUT_MS, Math.ceil(deadline - performance.now())) };
    const clockTokens = this.#clockTokens[stubIndex];
    const sendTime = readClocks();
    // The serializer drops the clock fields from a request that is no inventory read.
    const message = { ...request, ...clockTokens.selectFields(sendTime) };
    let call;
    try {
      const response = await new Promise((resolve, reject) => {
        call = stub[method](message, this.#metadata, options, (error, value) => (error ? reject(error) : resolve(value)));
        this.#openCalls.add(call);
      });
      clockTokens.recordResponse(response, sendTime);
      return { stubIndex, response };
    } catch (error) {
      const refused = error.code === grpc.status.UNAUTHENTICATED;
      const outcome = refused ? 'OUTCOME_INVALID' : 'OUTCOME_UNKNOWN';
      return { stubIndex, response: { outcome, reason: grpc.status[error.code], message: error.details } };
    } finally {
      this.#openCalls.delete(call);
    }
  }

  close() {
    this.#openCalls.forEach((call) => call.cancel());
    this.#stubs.forEach((stub) => stub.close());
  }
}
