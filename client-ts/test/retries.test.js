// The client against scripted servers.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import http from 'node:http';
import { json } from 'node:stream/consumers';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { SeatStates, SunlogClient } from '@sunlog/client';
import { createRange, waitUntil } from './support.js';

const OK = { outcome: 'ok', index: 1 };
const NO_LEADER = { outcome: 'unknown', reason: 'no_leader' };
const WRONG_CLUSTER = { outcome: 'unknown', reason: 'wrong_cluster' };
const RECORD = { data: 'eA==' };
const LARGE_RECORD = { data: 'x'.repeat(1_000_000) };

/**
 * `respond` gets each request but those for a client id or the status, and returns its response or
 * nothing. The server refuses a request for another cluster than that of its `status`.
 */
async function startServer(context, respond) {
  let clientCount = 0;
  let statusCount = 0;
  const requests = [];
  const status = { ...OK, cluster_id: 'sales' };
  const server = http.createServer(async (message, response) => {
    if (message.url.startsWith('/v1/status')) return response.end(JSON.stringify(status), () => statusCount++);
    const expectedId = message.headers['sunlog-cluster-id'] ?? status.cluster_id;
    if (message.url !== '/readyz' && expectedId !== status.cluster_id) return response.writeHead(503).end(JSON.stringify(WRONG_CLUSTER));
    if (message.url === '/v1/clients') return response.end(JSON.stringify({ ...OK, client_id: `c${++clientCount}` }));
    const request = { url: message.url, ...(message.method === 'POST' && (await json(message))) };
    requests.push(request);
    const body = await respond(request, response);
    if (body) response.end(JSON.stringify(body));
  });
  await once(server.listen(0, '127.0.0.1'), 'listening');
  context.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, requests, status, getStatusCount: () => statusCount };
}

function createClient(context, servers, options) {
  const client = new SunlogClient({ endpoints: servers.map(({ url }) => url), ...options });
  context.after(() => client.close());
  return client;
}

test('a write leaves a silent endpoint unchanged, and requests return once it is ready', async (context) => {
  let isSilent = true;
  const first = await startServer(context, () => !isSilent && { ...OK, index: 2 });
  const second = await startServer(context, () => OK);
  const client = createClient(context, [first, second]);

  assert.deepEqual(await client.appendRecord(RECORD), OK);
  assert.deepEqual(second.requests, first.requests);
  isSilent = false;
  await waitUntil(async () => (await client.listEvents()).index === 2);
  assert.equal(first.requests[1].url, '/readyz');
});

/** Sends `sentCount` of the `chunkCount` chunks of an `OK` response, one every 100 ms. */
async function sendSlowly(response, chunkCount, sentCount) {
  const chunkBytes = 100;
  const body = JSON.stringify(OK).padEnd(chunkCount * chunkBytes);
  response.writeHead(200, { 'content-length': body.length });
  for (let index = 0; index < sentCount && !response.destroyed; index++) {
    response.write(body.slice(index * chunkBytes, (index + 1) * chunkBytes));
    await sleep(100);
  }
}

// HANG-803.
test('a response that takes 10 s to arrive is neither requested again nor cancelled', async (context) => {
  const first = await startServer(context, (_, response) => sendSlowly(response, 100, 100));
  const second = await startServer(context, () => {});
  const client = createClient(context, [first, second], { timeoutMs: 40_000 });

  assert.deepEqual(await client.listEvents(), OK);
  assert.deepEqual([first.requests.length, second.requests.length], [1, 0]);
});

test('a request leaves an endpoint whose response stalls, or is too slow for timeoutMs', async (context) => {
  for (const [chunkCount, sentCount] of [[10, 9], [1_000, 1_000]]) {
    const first = await startServer(context, (_, response) => sendSlowly(response, chunkCount, sentCount));
    const second = await startServer(context, () => ({ ...OK, index: 2 }));

    assert.equal((await createClient(context, [first, second], { timeoutMs: 7_000 }).listEvents()).index, 2);
  }
});

// HANG-893. The client cannot tell the server's delay from a request in the kernel's buffers.
test('a large request that takes 10 s to upload is neither copied nor cancelled', async (context) => {
  const first = await startServer(context, () => sleep(10_000, OK));
  const second = await startServer(context, () => {});
  const client = createClient(context, [first, second], { timeoutMs: 60_000 });

  assert.deepEqual(await client.appendRecord(LARGE_RECORD), OK);
  assert.deepEqual([first.requests.length, second.requests.length], [1, 0]);
});

test('a large request leaves an endpoint that answers only probes, or fails them', async (context) => {
  // The failed probes must end the wait before the 30 s that the size permits.
  for (const [outcome, timeoutMs] of [['ok', 7_000], ['unknown', 60_000]]) {
    const first = await startServer(context, () => {
      first.status.outcome = outcome;
      return sleep(20_000, OK, { ref: false });
    });
    const second = await startServer(context, () => ({ ...OK, index: 2 }));

    assert.equal((await createClient(context, [first, second], { timeoutMs }).appendRecord(LARGE_RECORD)).index, 2);
  }
});

test('a refusal after an attempt with an unknown outcome is unknown, and a resend keeps the identity', async (context) => {
  const forbidden = { outcome: 'invalid', reason: 'forbidden' };
  const responses = [NO_LEADER, forbidden, forbidden, OK, forbidden];
  const server = await startServer(context, ({ url }) => (url === '/readyz' ? OK : responses.shift()));
  const client = createClient(context, [server]);

  const unknown = JSON.parse(JSON.stringify(await client.appendRecord(RECORD)));
  assert.deepEqual([unknown.outcome, unknown.reason], ['unknown', 'unconfirmed']);
  assert.equal((await client.resendWrite(unknown)).outcome, 'unknown');
  assert.deepEqual(await client.resendWrite(unknown), OK);
  assert.deepEqual(await client.appendRecord(RECORD), forbidden);
  assert.deepEqual(server.requests.flatMap(({ sequence }) => sequence ?? []), [1, 1, 1, 1, 2]);
});

test('a refusal of a write that the caller has numbered is unknown, as an earlier process may have sent it', async (context) => {
  const responses = ['invalid_client_id', 'forbidden', 'sequence_reused'].map((reason) => ({ outcome: 'invalid', reason }));
  const client = createClient(context, [await startServer(context, () => responses.shift())]);
  const sendWrite = async () => {
    const { outcome, reason } = await client.appendRecord({ ...RECORD, client_id: 'stored', sequence: 1 });
    return `${outcome} ${reason}`;
  };

  assert.equal(await sendWrite(), 'unknown invalid_client_id');
  assert.equal(await sendWrite(), 'unknown unconfirmed');
  assert.equal(await sendWrite(), 'invalid sequence_reused');
});

/** Returns three servers, whose answers have the indexes 0 to 2. */
function startServers(context) {
  return Promise.all(createRange(3).map((index) => startServer(context, () => ({ ...OK, index }))));
}

test('another cluster at a reused address is not used, and a restore of most endpoints is', async (context) => {
  const servers = await startServers(context);
  const client = createClient(context, servers, { timeoutMs: 5_000 });
  assert.equal((await client.listEvents()).index, 0);
  await waitUntil(() => servers.every(({ getStatusCount }) => getStatusCount() > 0));

  Object.assign(servers[0].status, { cluster_id: 'restored', restored: true });
  assert.equal((await client.listEvents()).index, 1);

  Object.assign(servers[1].status, servers[0].status);
  await waitUntil(async () => (await client.listEvents()).index === 0);
});

test('a new client sends no request to another cluster at its first address', async (context) => {
  const servers = await startServers(context);
  servers[0].status.cluster_id = 'trial';

  assert.equal((await createClient(context, servers).appendRecord(RECORD)).outcome, 'ok');
  assert.deepEqual(servers[0].requests, []);
});

test('a new client uses its only answering endpoint', async (context) => {
  const server = await startServer(context, () => OK);
  const silent = http.createServer(() => {});
  await once(silent.listen(0, '127.0.0.1'), 'listening');
  context.after(() => silent.close().closeAllConnections());
  const client = createClient(context, [server, { url: `http://127.0.0.1:${silent.address().port}` }]);

  assert.deepEqual(await client.listEvents(), OK);
});

test('a client does not follow its only endpoint to an unrelated cluster', async (context) => {
  const server = await startServer(context, () => OK);
  const client = createClient(context, [server], { timeoutMs: 500 });
  await waitUntil(async () => (await client.listEvents()).outcome === 'ok');

  server.status.cluster_id = 'trial';

  assert.equal((await client.listEvents()).outcome, 'unknown');
  assert.equal((await client.followSeats('gala').next()).value.cause.reason, 'wrong_cluster');
});

test('a client follows a restore at a server of 0.1.0, and returns to its original cluster', async (context) => {
  const server = await startServer(context, () => OK);
  const client = createClient(context, [server], { timeoutMs: 5_000 });
  const originalId = server.status.cluster_id;
  assert.equal((await client.listEvents()).outcome, 'ok');

  Object.assign(server.status, { cluster_id: 'restored', last_index: 2 ** 51 });
  assert.equal((await client.listEvents()).outcome, 'ok', 'after the restore');

  Object.assign(server.status, { cluster_id: originalId, last_index: 9 });
  assert.equal((await client.listEvents()).outcome, 'ok', 'after the return');
});

test('clusterId excludes another cluster from the first request on', async (context) => {
  const servers = await startServers(context);
  servers[0].status.cluster_id = servers[1].status.cluster_id = 'trial';

  assert.equal((await createClient(context, servers, { clusterId: 'sales' }).listEvents()).index, 2);
});

test('only later writes take a new client id after session_expired', async (context) => {
  const server = await startServer(context, ({ client_id }) => (client_id === 'c1' ? { outcome: 'unknown', reason: 'session_expired' } : OK));
  const client = createClient(context, [server]);

  assert.equal((await client.appendRecord(RECORD)).reason, 'session_expired');
  assert.deepEqual(await client.appendRecord(RECORD), OK);
  assert.deepEqual(server.requests.map(({ client_id, sequence }) => [client_id, sequence]), [['c1', 1], ['c2', 1]]);
});

test('pending writes span at most 1,024 sequences', async (context) => {
  const blockedResponses = [];
  let isBlocked = true;
  const server = await startServer(context, ({ sequence }, response) => (sequence === 1 && isBlocked ? void blockedResponses.push(response) : OK));
  const client = createClient(context, [server], { maxConcurrentRequests: 16, timeoutMs: 60_000 });

  const writes = createRange(1_030).map(() => client.appendRecord(RECORD));
  await Promise.all(writes.slice(1, 1_024));
  await client.listEvents();
  assert.equal(Math.max(...server.requests.flatMap(({ sequence }) => sequence ?? [])), 1_024);
  isBlocked = false;
  blockedResponses.forEach((response) => response.end(JSON.stringify(OK)));
  assert.deepEqual(await Promise.all(writes), writes.map(() => OK));
});

test('a timeout names the last failure, and close ends pending calls', async (context) => {
  const server = await startServer(context, ({ url }, response) => void (url === '/v1/events' && response.writeHead(502).end('<html>')));
  assert.match((await createClient(context, [server], { timeoutMs: 1_000 }).listEvents()).message, /HTTP 502/);

  const client = createClient(context, [server]);
  const write = client.appendRecord(RECORD);
  await waitUntil(() => server.requests.some(({ sequence }) => sequence === 1));
  client.close();
  const { reason, request } = await write;
  assert.deepEqual([reason, request], ['client_closed', { ...RECORD, client_id: 'c1', sequence: 1 }]);
});

test('a value that JSON or a URL would alter is invalid, and names its field', async (context) => {
  const server = await startServer(context, () => OK);
  const client = createClient(context, [server]);

  assert.match((await client.createHold({ event_id: 'gala', buyer: 'ada', ttl_s: NaN })).message, /^ttl_s .* NaN/);
  assert.match((await client.listOrders({ event_id: 'gala', buyer: '\ud800' })).message, /^buyer must be a Unicode/);
  assert.match((await client.listOrders({ event_id: 'gala', buyer: null })).message, /^buyer .* null/);
  assert.match((await client.getEvent({})).message, /^event_id is required/);
  assert.match((await client.appendRecord(null)).message, /^the request must be an object/);
  assert.deepEqual(server.requests, []);
  assert.throws(() => new SunlogClient({ endpoints: ['localhost:7001'] }), /'localhost:7001'/);
  assert.throws(() => new SunlogClient({ endpoints: [server.url], token: 'secret' }), /a token needs https/);
});

test('the feed passes an empty page, and throws at a gap', async (context) => {
  const responses = [
    { ...OK, index: 9, entries: [], next_index: 5 },
    { outcome: 'invalid', reason: 'log_compacted', entries: [], next_index: 8 },
  ];
  const server = await startServer(context, () => responses.shift());
  const feed = createClient(context, [server]).followLog({ from: 1, event: 'gala' });

  assert.equal((await feed.next()).value.next_index, 5);
  await assert.rejects(feed.next(), ({ response }) => response.reason === 'log_compacted' && response.next_index === 8);
  assert.match(server.requests[1].url, /from=5&event=gala/);
});

test('the seat stream drops an incomplete index, and resumes from the last complete one', async (context) => {
  const held = 'event: change\ndata: {"index":6,"seats":[0],"state":"held"}\n\n';
  const sold = 'event: change\nid: 6-a\ndata: {"index":6,"seats":[1],"state":"sold"}\n\n';
  const end = 'event: end\ndata: {"outcome":"rejected","reason":"event_not_found"}\n\n';
  const first = await startServer(context, (_, response) => void response.end(`event: snapshot\nid: 5-a\ndata: {"index":5,"states":"ff"}\n\n${held}`));
  const second = await startServer(context, (_, response) => void response.end(held + sold + end));
  const seats = new SeatStates();
  const history = [];

  await assert.rejects(async () => {
    for await (const update of createClient(context, [first, second]).followSeats('gala')) {
      seats.applyUpdate(update);
      history.push(`${update.type} ${seats.getStates()} ${seats.isCurrent}`);
    }
  }, /event_not_found/);
  assert.deepEqual(history, ['snapshot ff true', 'interrupted ff false', 'changes hs true', 'resumed hs true']);
  assert.match(second.requests[0].url, /resume_token=5-a$/);
});
