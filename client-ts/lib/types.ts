import type { ROUTES } from './generated/routes.js';
import type { components, operations } from './generated/schema.js';

/** The API's messages by name, such as `Schemas['LogEntry']`. */
export type Schemas = components['schemas'];

export interface Credentials {
  /** A token of a secured cluster. */
  token?: string;
  /** The PEM of the cluster's certificate authority. Default: the authorities of Node.js. */
  ca?: string;
}

export type Operation = keyof typeof ROUTES;

type Json<Message> = Message extends { content: { 'application/json': infer Body } } ? Body : {};
type Present<Fields> = [NonNullable<Fields>] extends [never] ? {} : NonNullable<Fields>;
type Fields<Name extends Operation> = Present<operations[Name]['parameters']['path']> &
  Present<operations[Name]['parameters']['query']> &
  Json<operations[Name]['requestBody']>;

/** The client fills these in, unless the caller numbers its own writes. */
type Identity = { client_id: string; sequence: number } | { client_id?: never; sequence?: never };

/** The fields of an operation's path, query and body, in one object. */
export type Request<Name extends Operation> = (typeof ROUTES)[Name]['isWrite'] extends true
  ? Omit<Fields<Name>, 'client_id' | 'sequence'> & Identity
  : Omit<Fields<Name>, 'clock_token' | 'clock_elapsed_ms'>;

/** Done, and durable. */
export type Ok<Name extends Operation> = Json<operations[Name]['responses'][200]>;

type FailureFields<Name extends Operation> = Omit<Json<operations[Name]['responses']['default']>, 'outcome'>;

/** Decided in the history, with no effect. */
export type Rejected<Name extends Operation> = FailureFields<Name> & { outcome: 'rejected' };

/** Malformed, unauthorised or past a limit, with no effect. */
export type Invalid<Name extends Operation> = FailureFields<Name> & { outcome: 'invalid' };

/** A write may or may not take effect; a read has no answer. It can be stored as JSON for `resendWrite`. */
export interface Unknown<Name extends Operation> {
  outcome: 'unknown';
  reason: string;
  message?: string;
  operation: Name;
  /** A write that was sent has its `client_id` and `sequence`. */
  request: Request<Name>;
}

export type Result<Name extends Operation> = Ok<Name> | Rejected<Name> | Invalid<Name> | Unknown<Name>;

/** One method for each operation. Every outcome is a value, so none of them throws. */
export type Methods = {
  [Name in Operation]: {} extends Request<Name>
    ? (request?: Request<Name>) => Promise<Result<Name>>
    : (request: Request<Name>) => Promise<Result<Name>>;
};
