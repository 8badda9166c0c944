export { SunlogClient, type ClientOptions, type FeedOptions } from './client.js';
export { getOrThrow, hasSessionEnded, SunlogError } from './results.js';
export { SeatStates, type SeatChange, type SeatStreamOptions, type SeatUpdate } from './seat-stream.js';
export type * from './types.js';
