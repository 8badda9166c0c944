// Unary calls with failover, on the stock gRPC library.
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';
import { ClockTokens, readClocks } from './clock-tokens.js';

const ATTEMPT_TIMEOUT_MS = 8_000;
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
   * Returns a response that is ok, rejected or ends the session, and throws on any other. While the
   * outcome is unknown it resends `request` unchanged, each time to the next replica.
   */
  async callMethod(method, request) {
    const deadline = performance.now() + TIMEOUT_MS;
    for (let delayMs = 20; ; delayMs = Math.min(2 * delayMs, 1_000)) {
      const response = await this.#executeAttempt(method, request);
      const { outcome, reason } = response;
      if (['OUTCOME_OK', 'OUTCOME_REJECTED'].includes(outcome) || hasSessionEnded(response)) {
        return response;
      }
      if (outcome === 'OUTCOME_INVALID' || performance.now() > deadline) {
        throw new Error(`${method}: ${reason}: ${response.message}`);
      }
      this.#stubIndex = (this.#stubIndex + 1) % this.#stubs.length;
      await sleep(delayMs * (1 + Math.random()));
    }
  }

  async #executeAttempt(method, request) {
    const stub = this.#stubs[this.#stubIndex];
    const options = { deadline: Date.now() + ATTEMPT_TIMEOUT_MS };
    const clockTokens = this.#clockTokens[this.#stubIndex];
    const sendTime = readClocks();
    // The serializer drops the clock fields from a request that is no inventory read.
    const message = { ...request, ...clockTokens.selectFields(sendTime) };
    try {
      const response = await promisify(stub[method]).call(stub, message, this.#metadata, options);
      clockTokens.recordResponse(response, sendTime);
      return response;
    } catch (error) {
      const refused = error.code === grpc.status.UNAUTHENTICATED;
      const outcome = refused ? 'OUTCOME_INVALID' : 'OUTCOME_UNKNOWN';
      return { outcome, reason: grpc.status[error.code], message: error.details };
    }
  }

  close() {
    this.#stubs.forEach((stub) => stub.close());
  }
}
