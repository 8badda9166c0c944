export { SunlogClient, type ClientOptions, type FeedOptions } from './client.js';
export { listAppliedWrites, type AppliedWrite } from './feed-entries.js';
export { getOrThrow, hasSessionEnded, SunlogError } from './results.js';
export { SeatStates, type SeatChange, type SeatStreamOptions, type SeatUpdate } from './seat-stream.js';
export type * from './types.js';
