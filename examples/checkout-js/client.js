// Unary calls with failover, on the stock gRPC library.
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import grpc from '@grpc/grpc-js';
import protoLoader from '@grpc/proto-loader';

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

export class Client {
  #stubs;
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
  }

  /**
   * Returns a response that is ok, rejected or session_expired, and throws on any other. While the
   * outcome is unknown it resends `request` unchanged, each time to the next replica.
   */
  async callMethod(method, request) {
    const deadline = performance.now() + TIMEOUT_MS;
    for (let delayMs = 20; ; delayMs = Math.min(2 * delayMs, 1_000)) {
      const response = await this.#executeAttempt(method, request);
      const { outcome, reason } = response;
      if (['OUTCOME_OK', 'OUTCOME_REJECTED'].includes(outcome) || reason === 'session_expired') {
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
    try {
      return await promisify(stub[method]).call(stub, request, this.#metadata, options);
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
