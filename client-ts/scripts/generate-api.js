// Writes lib/generated from the OpenAPI document: that of `sunlog openapi`, or SUNLOG_OPENAPI_FILE.
import { execFileSync } from 'node:child_process';
import { mkdirSync, readFileSync, writeFileSync } from 'node:fs';
import generateTypes, { astToString } from 'openapi-typescript';

const file = process.env.SUNLOG_OPENAPI_FILE;
const document = JSON.parse(
  file ? readFileSync(file) : execFileSync('../sunlog', ['openapi'], { stdio: ['ignore', 'pipe', 'inherit'] }),
);

const routes = {};
for (const [path, methods] of Object.entries(document.paths)) {
  for (const [method, { operationId, parameters, requestBody, responses }] of Object.entries(methods)) {
    // An operator's request has its own rules for resending, which the CLI implements.
    if (path.startsWith('/v1/admin/') || !responses[200].content['application/json']) continue;
    const bodyName = requestBody?.content['application/json'].schema.$ref.split('/').at(-1);
    routes[operationId] = {
      method: method.toUpperCase(),
      path,
      isWrite: document.components.schemas[bodyName]?.properties.sequence !== undefined,
      takesClockToken: parameters.some(({ name }) => name === 'clock_token'),
    };
  }
}

mkdirSync('lib/generated', { recursive: true });
writeFileSync(
  'lib/generated/routes.ts',
  `export const FEED_VERSION = ${document.info['x-feed-version']};
export const ROUTES = ${JSON.stringify(routes, null, 2)} as const;
`,
);
writeFileSync('lib/generated/schema.ts', astToString(await generateTypes(document)));
