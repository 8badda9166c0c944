import type { Endpoint } from './endpoint.js';
import type { HttpRequest } from './http-request.js';

/** 256 kbit/s. */
const MIN_UPLOAD_BYTES_PER_MS = 32;
/** A probe shares the link's queue with the upload. */
const MAX_SILENCE_MS = 2_500;

/**
 * Tells a slow upload from a silent endpoint. Node.js reports only that the kernel has taken a
 * request's bytes, so a large request counts as uploading while its endpoint answers probes.
 */
export class UploadProbe {
  readonly #endpoint: Endpoint;
  readonly #endMs: number;
  #lastAnswerMs = -Infinity;

  /** Half of the time until `deadlineMs` remains for other endpoints, as only the upload's connection may be silent. */
  constructor(endpoint: Endpoint, request: HttpRequest, deadlineMs: number) {
    const nowMs = performance.now();
    this.#endpoint = endpoint;
    this.#endMs = nowMs + Math.min(Buffer.byteLength(request.body ?? '') / MIN_UPLOAD_BYTES_PER_MS, (deadlineMs - nowMs) / 2);
  }

  /** Sends a probe if the upload may last for another `intervalMs`. */
  sendProbeIfUploading(intervalMs: number): void {
    if (performance.now() + intervalMs >= this.#endMs) return;
    void this.#endpoint.identifyCluster().then((isAnswered) => {
      if (isAnswered) this.#lastAnswerMs = performance.now();
    });
  }

  mayBeUploading(): boolean {
    const nowMs = performance.now();
    return nowMs < this.#endMs && nowMs - this.#lastAnswerMs < MAX_SILENCE_MS;
  }
}
