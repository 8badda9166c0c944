import type { Schemas } from './types.js';

export interface AppliedWrite {
  request: Schemas['Write'];
  result: Schemas['WriteResult'];
}

/**
 * Returns the writes that took effect at `entry`, in order: one, those of a transaction, or none.
 * With an event filter, a transaction's writes include those on its other events.
 */
export function listAppliedWrites({ write }: Schemas['LogEntry']): AppliedWrite[] {
  const { request, result } = write ?? {};
  if (!request || result?.outcome !== 'ok') return [];
  if (request.operation !== 'execute_transaction') return [{ request, result }];
  return request.writes!.map((part, ordinal) => ({ request: part, result: result.results![ordinal]! }));
}
