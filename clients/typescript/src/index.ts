export type {
  Application,
  CallOptions,
  ClientOptions,
  Reference,
  WatchOptions,
  WatchReference,
} from "./client.js";
export { Client } from "./client.js";
export { Aborted, EpochwrightError, OutcomeUnknown, Rejected, Unavailable } from "./errors.js";
export type { Event, EventOptions } from "./events.js";
export type { IndexValue, Page, Query } from "./query.js";
export type { FinalReply, Position, Problem } from "./reply.js";
export { comparePositions } from "./reply.js";
export type { TokenSource } from "./token.js";
