/** The arrival of one response's body. */
export class ResponseProgress {
  readonly startMs = performance.now();
  #headMs = 0;
  #lastActivityMs = this.startMs;
  #receivedBytes = 0;
  #totalBytes = 0;

  /** The time of the latest bytes, or else of the request. */
  get lastActivityMs(): number {
    return this.#lastActivityMs;
  }

  /** Records that the request may still be in transit. */
  recordUpload(): void {
    this.#lastActivityMs = performance.now();
  }

  /** `totalBytes` is 0 if the head has no content length. */
  recordHead(totalBytes: number): void {
    this.#headMs = performance.now();
    this.#totalBytes = totalBytes;
  }

  recordBytes(byteCount: number): void {
    this.#lastActivityMs = performance.now();
    this.#receivedBytes += byteCount;
  }

  /** Returns whether bytes have arrived within `maxIdleMs`, at a mean rate that ends the body by `deadlineMs`. */
  isOnSchedule(maxIdleMs: number, deadlineMs: number): boolean {
    const nowMs = performance.now();
    if (this.#receivedBytes === 0 || nowMs - this.#lastActivityMs > maxIdleMs) return false;
    return this.#headMs + ((nowMs - this.#headMs) * this.#totalBytes) / this.#receivedBytes <= deadlineMs;
  }
}
