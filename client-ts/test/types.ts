// Only compiled: the packed types accept correct calls, and refuse the marked ones.
import { getOrThrow, SeatStates, SunlogClient } from '@sunlog/client';

const client = new SunlogClient({ endpoints: ['http://127.0.0.1:7002'] });
const hold = getOrThrow(await client.createHold({ event_id: 'gala', buyer: 'ada', count: 2 }));
let purchase = await client.purchaseHold({ event_id: 'gala', buyer: 'ada', hold_id: hold.hold_id });
if (purchase.outcome === 'unknown') purchase = await client.resendWrite(purchase);
if (purchase.outcome === 'ok') purchase.seats satisfies number[];
if (purchase.outcome === 'rejected') purchase.order_id satisfies string | undefined;
getOrThrow(await client.createClient()).client_id satisfies string;
getOrThrow(await client.getSeat({ event_id: 'gala', seat: 0 })).state satisfies 'free' | 'held' | 'sold' | 'blocked';
await client.executeTransaction({ writes: [{ operation: 'create_order', event_id: 'gala', buyer: 'ada', count: 1 }] });

for await (const { entries } of client.followLog({ from: 1, event: 'gala' })) {
  const request = entries[0].write?.request;
  if (request?.operation === 'create_hold') request.buyer satisfies string;
}
for await (const update of client.followSeats('gala')) new SeatStates().applyUpdate(update);

// @ts-expect-error: no buyer
await client.createHold({ event_id: 'gala', count: 2 });
// @ts-expect-error: a misspelt field
await client.createHold({ event_id: 'gala', buyer: 'ada', cuont: 2 });
// @ts-expect-error: a client id without a sequence
await client.openEvent({ event_id: 'gala', client_id: 'id' });
// @ts-expect-error: the outcome has not been tested
(await client.createOrder({ event_id: 'gala', buyer: 'ada', count: 1 })).order_id;
