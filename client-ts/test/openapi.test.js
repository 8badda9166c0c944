import assert from 'node:assert/strict';
import { mkdtempSync } from 'node:fs';
import path from 'node:path';
import { after, test } from 'node:test';
import SwaggerParser from '@apidevtools/swagger-parser';
import { getOrThrow, listAppliedWrites, SunlogClient } from '@sunlog/client';
import Ajv from 'ajv';
import { generateApi } from 'swagger-typescript-api';
import { waitForCluster } from './support.js';

const { replicas, gateways } = await waitForCluster();
const baseUrl = replicas[0].http;
const fetchText = async (url) => (await fetch(url)).text();
const documentText = await fetchText(`${baseUrl}/v1/openapi.json`);
const client = new SunlogClient({ endpoints: [baseUrl], timeoutMs: 60_000 });
after(() => client.close());

// Stricter than the document, which allows later releases to add fields.
const document = JSON.parse(documentText, (_, value) => (value?.type === 'object' ? { additionalProperties: false, ...value } : value));
const ajv = new Ajv({ strict: false, validateFormats: false }).addSchema({ components: document.components }, 'api');
const operations = new Map(
  Object.entries(document.paths).flatMap(([path, methods]) =>
    Object.entries(methods).map(([method, operation]) => [operation.operationId, { path, method, ...operation }]),
  ),
);

function assertConforms(message, value) {
  const validate = ajv.getSchema(`api${message.content['application/json'].schema.$ref}`);
  assert.ok(validate(value), `${ajv.errorsText(validate.errors)} in ${JSON.stringify(value).slice(0, 2000)}`);
}

async function callAndValidate(name, request, expectedOutcome = 'ok') {
  const response = await client[name](request);
  assert.equal(response.outcome, expectedOutcome, `${name}: ${JSON.stringify(response)}`);
  assertConforms(operations.get(name).responses[response.outcome === 'ok' ? 200 : 'default'], response);
  return response;
}

test('the document is valid OpenAPI, and the same on a gateway', async () => {
  await SwaggerParser.validate(JSON.parse(documentText));
  assert.equal(await fetchText(`${gateways[0].http}/v1/openapi.json`), documentText);
});

test('the responses of a sale conform to the document', async () => {
  const event = { event_id: 'conformance' };
  const ada = { ...event, buyer: 'ada+1@example.org' };
  const row = { name: 'A', seats: 10, aisles_after: [5], category_ranges: [{ first: 1, last: 2, category: 'access' }] };
  const categories = [{ name: 'access', restricted: true }];
  const group = { group_id: 'tour' };
  await callAndValidate('createClient');
  await callAndValidate('createGroup', { ...group, max_seats_per_buyer: 8 });
  await callAndValidate('updateGroup', { ...group, max_seats_per_buyer: 20 });
  await callAndValidate('createEvent', { ...event, group: 'tour', categories, sections: [{ name: 'stalls', rows: [row] }] });
  await callAndValidate('addSections', { ...event, sections: [{ name: 'floor', seats: 10 }] });
  await callAndValidate('updateEvent', { ...event, closes_at: '2099-01-01T00:00:00Z' });
  await callAndValidate('closeEvent', event);
  await callAndValidate('openEvent', event);
  await callAndValidate('blockSeats', { ...event, seats: [18, 19], note: 'camera' });
  await callAndValidate('unblockSeats', { ...event, seats: [18] });
  const hold = { ...ada, hold_id: (await callAndValidate('createHold', { ...ada, count: 3 })).hold_id };
  await callAndValidate('extendHold', hold);
  await callAndValidate('getHold', { ...event, hold_id: hold.hold_id });
  assert.equal((await callAndValidate('listHolds', ada)).holds.length, 1);
  const { order_id, seats } = await callAndValidate('purchaseHold', { ...hold, payment_reference: 'p1' });
  assert.equal((await callAndValidate('purchaseHold', hold, 'rejected')).order_id, order_id);
  await callAndValidate('getOrder', { ...event, order_id });
  await callAndValidate('listOrders', ada);
  assert.equal((await callAndValidate('listBuyerOrders', { buyer: ada.buyer })).orders.length, 1);
  await callAndValidate('getGroup', group);
  await callAndValidate('getSeat', { ...event, seat: seats[0] });
  await callAndValidate('refundOrder', { ...ada, order_id, seats: [seats[0]] });
  await callAndValidate('exchangeSeats', { ...ada, order_id, returned_seats: [seats[1]], seats: [10] });
  await callAndValidate('createOrder', { ...ada, seats: [11] });
  await callAndValidate('createOrder', { ...ada, seats: [11] }, 'rejected');
  await callAndValidate('createOrder', ada, 'invalid');
  await callAndValidate('releaseHold', { ...ada, hold_id: (await callAndValidate('createHold', { ...ada, count: 1 })).hold_id });
  const writes = [{ operation: 'create_hold', ...ada, seats: [12] }, { operation: 'create_order', ...ada, seats: [13] }];
  const { index } = await callAndValidate('executeTransaction', { writes });
  assert.equal((await callAndValidate('executeTransaction', { writes }, 'rejected')).failed_write, 0);
  const { entries } = await callAndValidate('readLog', { from: index, event: event.event_id });
  assert.deepEqual(entries.flatMap(listAppliedWrites).map(({ result }) => result.seats), [[12], [13]]);
  await callAndValidate('setChannel', { ...event, name: 'fans', from: 14, count: 2, code_required: true });
  await callAndValidate('setAccessCodes', { ...event, codes: ['early'], channel: 'fans', max_uses: 2 });
  const presold = await callAndValidate('createOrder', { ...ada, count: 2, access_code: 'early' });
  const moved = await callAndValidate('transferOrder', { ...ada, order_id: presold.order_id, to_buyer: 'bob', seats: [15] });
  await callAndValidate('checkIn', { ...event, order_id: moved.order_id, gate: 'north' });
  assert.deepEqual((await callAndValidate('getOrder', { ...event, order_id: moved.order_id })).checked_in_seats, [15]);
  for (const name of ['listChannels', 'listAccessCodes']) await callAndValidate(name, event);
  await callAndValidate('appendRecord', { data: 'eA==' });
  const append = { stream: 'conformance', expected_index: 0, data: 'eA==' };
  const { last_index } = await callAndValidate('appendRecord', append);
  assert.equal((await callAndValidate('appendRecord', append, 'rejected')).last_index, last_index);
  for (const name of ['getEvent', 'getSeatMap', 'getSeatRange']) await callAndValidate(name, event);
  await callAndValidate('getSeatRange', { ...event, max_staleness_ms: 60_000 });
  await callAndValidate('listEvents', { limit: 1 });
  await callAndValidate('cancelEvent', event);
  await callAndValidate('deleteEvent', { ...event, force: true });
  await callAndValidate('getEvent', event, 'rejected');
  await callAndValidate('deleteGroup', group);
  assert.ok((await callAndValidate('readLog')).entries.length > 20);
});

test('every operation exists, and its response to a minimal request conforms to the document', async () => {
  for (const { operationId, path, method, responses } of operations.values()) {
    const url = baseUrl + path.replace('{seat}', '0').replace(/\{\w+\}/g, 'absent');
    const response = await fetch(url, { method: method.toUpperCase() });
    const body = await response.json();
    assert.notEqual(body.reason, 'not_found', operationId);
    assertConforms(responses[response.status] ?? responses.default, body);
  }
});

test('a client from a standard generator buys a seat', async () => {
  getOrThrow(await client.createEvent({ event_id: 'generated', sections: [{ name: 'floor', seats: 4 }] }));
  const output = mkdtempSync(path.resolve('generated-'));
  await generateApi({ spec: JSON.parse(documentText), output, fileName: 'api.ts', toJS: true, silent: true });
  const { v1: api } = new (await import(path.join(output, 'api.js'))).Api({ baseUrl });

  const { client_id } = (await api.createClient()).data;
  const { hold_id } = (await api.createHold('generated', { client_id, sequence: 1, buyer: 'ada', seats: [2] })).data;
  const { order_id } = (await api.purchaseHold('generated', hold_id, { client_id, sequence: 2, buyer: 'ada' })).data;

  const seat = getOrThrow(await client.getSeat({ event_id: 'generated', seat: 2 }));
  assert.deepEqual([seat.state, seat.order_id], ['sold', order_id]);
});
