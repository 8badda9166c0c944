import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';

/** Returns the cluster.json of a new cluster, as `sunlog cluster up` writes it, once all its servers are ready. */
export async function waitForCluster() {
  const cluster = JSON.parse(readFileSync(process.env.SUNLOG_CLUSTER_FILE));
  for (const { http } of [...cluster.replicas, ...cluster.gateways]) {
    await waitUntil(() => fetch(`${http}/readyz`).then(async (response) => (await response.json()).outcome === 'ok', () => false));
  }
  return cluster;
}

export async function waitUntil(condition) {
  const deadlineMs = performance.now() + 90_000;
  while (!(await condition())) {
    assert.ok(performance.now() < deadlineMs, `timeout in waiting for ${condition}`);
    await sleep(20);
  }
}

export function createRange(count) {
  return Array.from({ length: count }, (_, index) => index);
}
