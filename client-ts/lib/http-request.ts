export type Fields = Record<string, unknown>;

export interface Route {
  method: 'GET' | 'POST';
  /** `{name}` stands for that field of the request. */
  path: string;
  takesClockToken?: boolean;
}

export interface HttpRequest {
  method: 'GET' | 'POST';
  path: string;
  body?: string;
  takesClockToken?: boolean;
}

/** Returns a deep copy. Throws for NaN and Infinity, which JSON would turn into an absent field. */
export function copyFields(request: object): Fields {
  if (typeof request !== 'object' || request === null) throw new TypeError(`the request must be an object, but is ${request}`);
  const json = JSON.stringify(request, (name, value: unknown) => {
    if (typeof value === 'bigint' || (typeof value === 'number' && !Number.isFinite(value))) {
      throw new TypeError(`${name} must be a finite number, but is the ${typeof value} ${value}`);
    }
    return value;
  });
  return JSON.parse(json) as Fields;
}

/** Throws if a field of the path is absent, or if a field of the URL is not well-formed Unicode. */
export function encodeRequest({ method, path: template, takesClockToken }: Route, request: Fields): HttpRequest {
  const remaining = { ...request };
  const path = template.replace(/\{(\w+)\}/g, (_, name: string) => {
    if (request[name] == null) throw new TypeError(`${name} is required`);
    delete remaining[name];
    return encodeParameter(name, request[name]);
  });
  return method === 'GET'
    ? { method, path: appendQuery(path, remaining), takesClockToken }
    : { method, path, body: JSON.stringify(remaining) };
}

export function appendQuery(path: string, fields: Fields): string {
  const query = Object.entries(fields)
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => `${encodeParameter(name, name)}=${encodeParameter(name, value)}`)
    .join('&');
  return query ? `${path}${path.includes('?') ? '&' : '?'}${query}` : path;
}

/** `URLSearchParams` would replace an unpaired surrogate, and so name another buyer. */
function encodeParameter(name: string, value: unknown): string {
  if (typeof value === 'object') {
    throw new TypeError(`${name} must be a string, a number or a boolean, but is ${JSON.stringify(value)}`);
  }
  try {
    return encodeURIComponent(String(value));
  } catch {
    throw new TypeError(`${name} must be a Unicode string, but is ${JSON.stringify(value)}`);
  }
}
