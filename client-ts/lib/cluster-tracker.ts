/** Only a restore or a recovery reaches this index, which shows one at a server of 0.1.0. */
const MIN_RESTORED_INDEX = 2 ** 38;

/** The fields of a status that identify its cluster. */
export interface ClusterStatus {
  cluster_id?: string;
  restored?: boolean;
  last_index?: number;
}

/**
 * Decides which cluster a client uses, since another one can take over an endpoint's address. The
 * rules are those of the Java client; see journal/cluster-identity-in-clients.md.
 */
export class ClusterTracker {
  readonly #endpointCount: number;
  readonly #isConfigured: boolean;
  readonly #reportedIds = new Map<string, string>();
  /** The endpoints that have ever reported `clusterId`. */
  #members = new Set<string>();
  #clusterId: string | undefined;
  /** The cluster that the first restore has replaced, to which an operator may return. */
  #originalId: string | undefined;

  /** Without `configuredId`, the first status gives the id, until most endpoints report another. */
  constructor(endpointCount: number, configuredId: string | undefined) {
    if (configuredId !== undefined && (typeof configuredId !== 'string' || configuredId === '')) {
      throw new TypeError(`clusterId must be a non-empty string, but is ${JSON.stringify(configuredId)}`);
    }
    this.#endpointCount = endpointCount;
    this.#isConfigured = configuredId !== undefined;
    this.#clusterId = configuredId;
  }

  get clusterId(): string | undefined {
    return this.#clusterId;
  }

  recordStatus(endpoint: string, { cluster_id: id, restored, last_index = 0 }: ClusterStatus): void {
    if (!id) return;
    this.#reportedIds.set(endpoint, id);
    this.#clusterId ??= id;
    if (id === this.#clusterId) return void this.#members.add(endpoint);
    const reporters = [...this.#reportedIds.keys()].filter((each) => this.#reportedIds.get(each) === id);
    // A restore changes the id, and the first status may have come from another cluster.
    const isConfirmed = this.#isMajority(this.#members.size);
    const isRestored = restored || last_index >= MIN_RESTORED_INDEX;
    if (!this.#isConfigured && this.#isMajority(reporters.length) && (!isConfirmed || isRestored || id === this.#originalId)) {
      if (isConfirmed) this.#originalId ??= this.#clusterId;
      this.#clusterId = id;
      this.#members = new Set(reporters);
    }
  }

  /** Returns whether most endpoints have reported the id, not counting `failedCount` that gave no status. */
  isConfirmed(failedCount: number): boolean {
    return this.#isConfigured || 2 * this.#members.size > this.#endpointCount - failedCount;
  }

  /** Returns why the client must not use `endpoint`, if so. */
  findMismatch(endpoint: string): string | undefined {
    if (!this.#isConfigured && this.#members.size > 0 && this.#reportedIds.size >= 2 * this.#members.size) {
      return `the endpoints serve different clusters, and clusterId is not set: ${JSON.stringify(Object.fromEntries(this.#reportedIds))}`;
    }
    const id = this.#reportedIds.get(endpoint) ?? this.#clusterId;
    return id === this.#clusterId ? undefined : `${endpoint} serves the cluster '${id}', expected '${this.#clusterId}'`;
  }

  #isMajority(count: number): boolean {
    return 2 * count > this.#endpointCount;
  }
}
