// Prints the median and the maximum latency of single calls, on small and large inputs.
// Usage: npm run build && node scripts/time-operations.js URL
import { getOrThrow, SunlogClient } from '@sunlog/client';

const WARM_UP_COUNT = 20;
const SAMPLE_COUNT = 40;

const client = new SunlogClient({ endpoints: [process.argv[2]] });
const runId = Date.now();
const createRange = (count) => Array.from({ length: count }, (_, index) => index);

/** Calls each operation once. A `size` of 100 makes orders of 1,000 seats. */
async function callOperations(id, size, call) {
  const event = { event_id: id };
  const group = { group_id: id };
  const buyer = id;
  const seatCount = size === 1 ? 1 : 10 * size;
  await call('createGroup', { ...group, max_seats_per_buyer: 8 });
  await call('updateGroup', { ...group, max_seats_per_buyer: 1000 });
  await call('createEvent', { ...event, sections: [{ name: 'floor', seats: 100 * seatCount }] });
  await call('updateEvent', { ...event, group: id });
  await call('getGroup', group);
  await call('setChannel', { ...event, name: 'fans', from: 0, count: 50 * seatCount, code_required: true });
  const codes = createRange(seatCount).map((index) => `code-${index}`);
  await call('setAccessCodes', { ...event, codes, channel: 'fans', max_uses: 1000 });
  await call('listChannels', event);
  await call('listAccessCodes', { ...event, limit: seatCount });
  const { hold_id } = await call('createHold', { ...event, buyer, count: seatCount, access_code: codes[0] });
  const { order_id } = await call('purchaseHold', { ...event, buyer, hold_id });
  const transfer = await call('transferOrder', { ...event, buyer, order_id, to_buyer: `${buyer}-friend` });
  await call('checkIn', { ...event, order_id: transfer.order_id });
  const writes = createRange(size).map(() => ({ operation: 'create_order', ...event, buyer, count: 1 }));
  await call('executeTransaction', { writes });
  await call('listBuyerOrders', { buyer, limit: size });
  const data = Buffer.alloc(size === 1 ? 100 : 65_536).toString('base64');
  const { index } = await call('appendRecord', { stream: id, expected_index: 0, data });
  await call('readLog', { stream: id, from: index, limit: 1 });
  await call('deleteEvent', { ...event, force: true });
  await call('deleteGroup', group);
}

const rows = new Map();
for (const size of [1, 100]) {
  const samples = new Map();
  for (const round of createRange(WARM_UP_COUNT + SAMPLE_COUNT)) {
    await callOperations(`timing-${runId}-${size}-${round}`, size, async (operation, request) => {
      const startMs = performance.now();
      const result = getOrThrow(await client[operation](request));
      samples.set(operation, [...(samples.get(operation) ?? []), performance.now() - startMs]);
      return result;
    });
  }
  for (const [operation, durationsMs] of samples) {
    const sorted = durationsMs.slice(WARM_UP_COUNT).sort((first, second) => first - second);
    const cell = `${sorted[SAMPLE_COUNT / 2].toFixed(1)}; ${sorted.at(-1).toFixed(1)}`;
    rows.set(operation, [...(rows.get(operation) ?? []), cell]);
  }
}
client.close();
console.log('| Median; maximum, ms | Small | Large |\n|---|---|---|');
for (const [operation, cells] of rows) console.log(`| \`${operation}\` | ${cells.join(' | ')} |`);
