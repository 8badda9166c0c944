// Kills the leader of the cluster in SUNLOG_CLUSTER_FILE.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { getOrThrow, SeatStates, SunlogClient } from '@sunlog/client';
import { createRange, waitForCluster, waitUntil } from './support.js';

const SEAT_COUNT = 240;
const WRITER_COUNT = 8;
const INCREMENT_COUNT = 80;
const KILL_COUNT = 8;

test('sales, conditional appends, the feed and the seat stream continue through a SIGKILL of the leader', async (context) => {
  const { replicas } = await waitForCluster();
  const { leader: leaderId } = await (await fetch(`${replicas[0].http}/v1/status`)).json();
  const leader = replicas.find(({ id }) => id === leaderId);
  const endpoints = [leader, ...replicas.filter((replica) => replica !== leader)].map(({ http }) => http);
  const client = new SunlogClient({ endpoints, timeoutMs: 60_000 });
  context.after(() => client.close());
  const event_id = 'failover';
  const { index } = getOrThrow(await client.createEvent({ event_id, sections: [{ name: 'floor', seats: SEAT_COUNT }] }));

  const seats = new SeatStates();
  const updateTypes = new Set();
  const fedOrderIds = [];
  async function followSeats() {
    for await (const update of client.followSeats(event_id)) {
      seats.applyUpdate(update);
      updateTypes.add(update.type);
    }
  }
  async function followLog() {
    for await (const { entries } of client.followLog({ from: index, event: event_id })) {
      fedOrderIds.push(...entries.flatMap(({ write }) => write?.result.order_id ?? []));
    }
  }
  const followers = Promise.all([followSeats(), followLog()]);
  await waitUntil(() => seats.isCurrent);

  // A write that ran twice would take a second seat, and a later one would be rejected.
  const orderIds = [];
  async function buySeats(buyer) {
    for (const _ of createRange(SEAT_COUNT / WRITER_COUNT)) {
      orderIds.push(getOrThrow(await client.createOrder({ event_id, buyer, count: 1 })).order_id);
    }
  }
  // Each record is the counter's next value, so a lost update would repeat one.
  const stream = 'counter';
  const parseValue = ({ write }) => Number(atob(write.request.data));
  let incrementCount = 0;
  async function incrementCounter() {
    let state = { value: 0, index: 0 };
    for (let remaining = INCREMENT_COUNT / WRITER_COUNT; remaining > 0; ) {
      const result = await client.appendRecord({ stream, expected_index: state.index, data: btoa(state.value + 1) });
      if (result.reason === 'index_mismatch') {
        const { entries } = getOrThrow(await client.readLog({ stream, from: result.last_index, limit: 1 }));
        state = { value: parseValue(entries[0]), index: result.last_index };
      } else {
        state = { value: state.value + 1, index: getOrThrow(result).last_index };
        remaining--;
        if (++incrementCount === KILL_COUNT) {
          assert.ok(orderIds.length < SEAT_COUNT, 'the sale is still running');
          process.kill(leader.pid, 'SIGKILL');
        }
      }
    }
  }
  await Promise.all(createRange(WRITER_COUNT).flatMap((writer) => [buySeats(`buyer-${writer}`), incrementCounter()]));

  const { entries: records } = getOrThrow(await client.readLog({ stream, from: index }));
  assert.deepEqual(records.map(parseValue), createRange(INCREMENT_COUNT).map((value) => value + 1));

  await waitUntil(() => fedOrderIds.length >= SEAT_COUNT && seats.getStates() === 's'.repeat(SEAT_COUNT));
  assert.deepEqual(fedOrderIds.toSorted(), orderIds.toSorted());
  assert.equal(new Set(orderIds).size, SEAT_COUNT);
  assert.ok(updateTypes.has('interrupted') && updateTypes.has('resumed'));
  client.close();
  await followers;
});
