import { readFileSync } from 'node:fs';
import path from 'node:path';
import readline from 'node:readline';
import { SunlogClient } from '@sunlog/client';
import { completeCheckout, InvalidCartError } from './checkout.js';
import { PaymentProvider } from './payment-provider.js';
import { Store } from './store.js';

const USAGE = `usage: node main.js ENDPOINTS DIRECTORY CHECKOUT_ID EVENT BUYER SEAT_COUNT CARD [--step]
ENDPOINTS are HTTP addresses, such as http://127.0.0.1:7002, separated by commas.
CHECKOUT_ID has letters, digits, _ and -. SEAT_COUNT is from 1 to 999.
--step waits for Enter after each step.`;

const values = process.argv.slice(2);
const [endpoints, directory, id, eventId, buyer, seatCount, card, option] = values;
const stepping = option === '--step';
if (values.length !== (stepping ? 8 : 7) || !/^[\w-]+$/.test(id) || !/^[1-9]\d{0,2}$/.test(seatCount)) {
  console.error(USAGE);
  process.exit(2);
}

const input = stepping ? readline.createInterface({ input: process.stdin, terminal: false }) : null;
const inputLines = input?.[Symbol.asyncIterator]();
const [ca, token] = [process.env.SUNLOG_CA_FILE, process.env.SUNLOG_TOKEN_FILE].map((file) =>
  file ? readFileSync(file, 'utf8') : undefined,
);
let client;
try {
  client = new SunlogClient({ endpoints: endpoints.split(','), ca, token });
} catch (error) {
  console.error(`invalid argument: ${error.message}`);
  process.exit(2);
}
try {
  // Node.js replaces undecodable bytes of an argument with U+FFFD, which would name another buyer.
  const undecoded = values.find((value) => value.includes('\uFFFD'));
  if (undecoded) throw new InvalidCartError(`'${undecoded}' is not in the character encoding UTF-8`);
  const result = await completeCheckout({
    client,
    store: new Store(path.join(directory, 'checkouts')),
    payments: new PaymentProvider(new Store(path.join(directory, 'payments'))),
    cart: { id, eventId, buyer, seatCount: Number(seatCount), card },
    async reportStep(line) {
      console.log(line);
      await inputLines?.next();
    },
  });
  console.log(`done ${result}`);
} catch (error) {
  const invalid = error instanceof InvalidCartError;
  const summary = invalid ? 'invalid argument' : 'the checkout is incomplete; run it again';
  console.error(`${summary}: ${error.message}`);
  process.exitCode = invalid ? 2 : 1;
} finally {
  client.close();
  input?.close();
}
