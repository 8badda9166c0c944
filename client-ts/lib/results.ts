/** The fields that the response to any operation can have. */
export interface Envelope {
  outcome: 'ok' | 'rejected' | 'invalid' | 'unknown';
  reason?: string;
  message?: string;
  clock_token?: string;
  clock_min_age_ms?: number;
}

/** A response that is not `ok`, where a value was required. */
export class SunlogError<Response extends Envelope = Envelope> extends Error {
  override name = 'SunlogError';

  constructor(readonly response: Response) {
    super([response.outcome, response.reason, response.message].filter(Boolean).join(': '));
  }
}

/** Returns `result` if it is `ok`, and otherwise throws a `SunlogError`. */
export function getOrThrow<Response extends Envelope>(result: Response): Extract<Response, { outcome: 'ok' }> {
  if (result.outcome !== 'ok') throw new SunlogError(result);
  return result as Extract<Response, { outcome: 'ok' }>;
}

/** An eviction or a `sunlog recover` expires a client id, and a restore invalidates it. */
export function hasSessionEnded({ reason }: Envelope): boolean {
  return reason === 'session_expired' || reason === 'invalid_client_id';
}

export function createUnknown(reason: string, message: string): Envelope {
  return { outcome: 'unknown', reason, message };
}

export function describeFailure({ reason, message }: Envelope): string {
  return message ? `${reason}: ${message}` : `${reason}`;
}
