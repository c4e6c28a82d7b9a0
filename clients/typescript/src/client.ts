import { Batcher, type Line } from "./batcher.js";
import { Aborted, OutcomeUnknown, Rejected, Unavailable } from "./errors.js";
import { type Event, type EventOptions, readEvents } from "./events.js";
import { backoff, Gateways, sleep } from "./gateways.js";
import { randomId } from "./ids.js";
import { Query } from "./query.js";
import { type FinalReply, parseReply, type Reply } from "./reply.js";
import { Token, type TokenSource } from "./token.js";
import { TUNING } from "./tuning.js";
import { Watches } from "./watches.js";

/** Half of what a gateway allows, so that this clock may be wrong either way. */
const USER_ID_LIFETIME = 12 * 3600 * 1000;

/** What `epochwright-types` generates: the types of an application's functions, and which only read. */
export interface Application<Functions> {
  readonly readOnly: readonly `${string}.${string}`[];
  /** This is never set. It only carries the type. */
  readonly functions?: Functions;
}

/** The functions of an application whose types are not known. */
type Untyped = Record<string, Record<string, { args: Record<string, unknown>; result: unknown }>>;

export interface ClientOptions<Functions = Untyped> {
  /** The base URLs of all the gateways, such as `http://127.0.0.1:7400`. */
  gateways: string | readonly string[];
  /** The generated description of the application. Without it, calls are not type-checked. */
  application?: Application<Functions>;
  /** One of the cluster's own tokens, an end user's, or a function that renews that. */
  token?: string | TokenSource | undefined;
  /** How long to keep retrying a call. The default is 30 seconds. */
  timeoutMs?: number;
  /** Makes the generated request IDs expire, so that the cluster can forget their replies. */
  idLifetimeMs?: number;
  /** Replaces the global `fetch`, for example to trust a private certificate authority. */
  fetch?: typeof fetch;
  /** Returns the W3C `traceparent` of the caller's current span, if any. It runs for each call. */
  traceparent?: () => string | undefined;
}

export interface CallOptions {
  /** The request ID. Give one if your own program may make the same call twice. */
  id?: string;
  timeoutMs?: number;
  /** Stops waiting and retrying. The call may still take effect. */
  signal?: AbortSignal;
}

/** One entity, with a method for each of its functions. */
export type Reference<Functions> = {
  [Name in keyof Functions]: Functions[Name] extends { args: infer Args; result: infer Result }
    ? Record<string, never> extends Args
      ? (args?: Args, options?: CallOptions) => Promise<Result>
      : (args: Args, options?: CallOptions) => Promise<Result>
    : never;
};

export interface WatchOptions {
  /** Ends the watch, as leaving its loop does. */
  signal?: AbortSignal;
}

/** One entity, with a method for each of its functions that gives that function's results as they change. */
export type WatchReference<Functions> = {
  [Name in keyof Functions]: Functions[Name] extends { args: infer Args; result: infer Result }
    ? Record<string, never> extends Args
      ? (args?: Args, options?: WatchOptions) => AsyncGenerator<Result>
      : (args: Args, options?: WatchOptions) => AsyncGenerator<Result>
    : never;
};

/** A connection to one cluster. Concurrent calls share batches, so make one client and share it. */
export class Client<Functions = Untyped> {
  readonly #gateways: Gateways;
  readonly #batcher: Batcher;
  readonly #watches: Watches;
  readonly #readOnly: Set<string>;
  readonly #timeout: number;
  readonly #idLifetime: number | undefined;
  readonly #idPrefix: string;
  readonly #traceparent: ClientOptions["traceparent"];

  constructor(options: ClientOptions<Functions>) {
    const token = new Token(options.token);
    this.#gateways = new Gateways([options.gateways].flat(), token, options.fetch);
    this.#batcher = new Batcher(this.#gateways);
    this.#watches = new Watches(this.#gateways);
    this.#readOnly = new Set(options.application?.readOnly);
    this.#timeout = options.timeoutMs ?? 30_000;
    this.#idLifetime = options.idLifetimeMs ?? (token.isOfUser ? USER_ID_LIFETIME : undefined);
    this.#traceparent = options.traceparent;
    this.#idPrefix = token.idPrefix;
  }

  /** Returns a typed reference. Its read-only functions are sent as reads, unless given an ID. */
  entity<Type extends keyof Functions & string>(
    type: Type,
    key: string,
  ): Reference<Functions[Type]> {
    const method = (name: string) => (args?: object, options?: CallOptions) =>
      this.#readOnly.has(`${type}.${name}`) && options?.id === undefined
        ? this.read(type, key, name, args, options)
        : this.call(type, key, name, args, options);
    return withMethods(method) as Reference<Functions[Type]>;
  }

  /**
   * Returns a reference whose functions give their present result, and then each newer one that differs.
   * A slow loop skips results. Each shows all of this client's calls that had been answered when it was
   * asked for. An abort throws {@link Aborted}, and ends the watch.
   */
  watch<Type extends keyof Functions & string>(
    type: Type,
    key: string,
  ): WatchReference<Functions[Type]> {
    const method = (name: string) => (args?: object, options?: WatchOptions) =>
      resultsOf(this.watchReplies(type, key, name, args, options));
    return withMethods(method) as WatchReference<Functions[Type]>;
  }

  /** Like {@link watch}, but gives whole replies with their positions, and goes on after an abort. */
  watchReplies<Result = unknown>(
    entity: string,
    key: string,
    name: string,
    args: object = {},
    { signal }: WatchOptions = {},
  ): AsyncGenerator<FinalReply<Result>> {
    const line = { id: randomId(), entity, key, function: name, args };
    const read = () =>
      this.send(entity, key, name, args, { read: true, ...(signal && { signal }) });
    return this.#watches.watch(line, read, signal) as AsyncGenerator<FinalReply<Result>>;
  }

  /** Returns all of an index, as in `index("order", "by_show")`. Its pages are fetched with reads. */
  index(entity: string, name: string, options: Omit<CallOptions, "id"> = {}): Query {
    // The key only chooses the worker that runs the query.
    const key = () => String(Math.floor(Math.random() * 256));
    return new Query((query) => this.read("$indexes", key(), `${entity}.${name}`, query, options));
  }

  /** Runs a function by name, and returns its result. An abort throws {@link Aborted}. */
  async call<Result = unknown>(
    entity: string,
    key: string,
    name: string,
    args: object = {},
    options: CallOptions = {},
  ): Promise<Result> {
    return resultOf(await this.send<Result>(entity, key, name, args, options));
  }

  /** Runs a function that changes nothing. A read is faster than a call, and is not remembered. */
  async read<Result = unknown>(
    entity: string,
    key: string,
    name: string,
    args: object = {},
    options: Omit<CallOptions, "id"> = {},
  ): Promise<Result> {
    return resultOf(await this.send<Result>(entity, key, name, args, { ...options, read: true }));
  }

  /** Like {@link call}, but returns the whole reply with its position, also for an abort. */
  async send<Result = unknown>(
    entity: string,
    key: string,
    name: string,
    args: object = {},
    { id = this.newId(), timeoutMs, signal, read }: CallOptions & { read?: boolean } = {},
  ): Promise<FinalReply<Result>> {
    const line: Line = { id, entity, key, function: name, args, ...(read ? { read } : {}) };
    const traceparent = this.#traceparent?.();
    if (traceparent) line.traceparent = traceparent;
    const reply = await this.#batcher.send(line, timerDelay(timeoutMs ?? this.#timeout), signal);
    if (!read) this.#watches.noteCall(reply.position);
    return reply as FinalReply<Result>;
  }

  /** Makes a request ID, for a caller that wants to store it before making the call. */
  newId(): string {
    const id = this.#idPrefix + randomId();
    if (this.#idLifetime === undefined) return id;
    return `until:${Math.ceil((Date.now() + this.#idLifetime) / 1000)}:${id}`;
  }

  /** Looks up a request's final reply. Returns `undefined` if the cluster has not seen the ID. */
  async request(id: string): Promise<FinalReply | undefined> {
    const signal = AbortSignal.timeout(timerDelay(this.#timeout));
    for (let attempts = 1; !signal.aborted; attempts++) {
      const reply = await this.#lookUp(id, signal).catch(() => undefined);
      if (reply?.outcome === "committed" || reply?.outcome === "aborted") return reply;
      if (reply?.outcome === "rejected") {
        // Without an ID it is the path that was not found, which says nothing of the request.
        if (reply.error.code === "not_found" && reply.id) return undefined;
        if (reply.error.code === "id_expired") throw new OutcomeUnknown(reply.error, id);
        throw new Rejected(reply.error);
      }
      if (reply) this.#gateways.lastError = reply.error.code;
      await sleep(backoff(attempts));
    }
    throw new Unavailable({ code: "timeout", message: this.#gateways.lastError });
  }

  /** Streams a topic's events, at least once each, and reconnects whenever that is necessary. */
  events<Value = unknown>(topic: string, options: EventOptions = {}): AsyncGenerator<Event<Value>> {
    return readEvents(this.#gateways, topic, options, this.#timeout);
  }

  async #lookUp(id: string, signal: AbortSignal): Promise<Reply> {
    // A proxy may decode and tidy a path, but it leaves a query alone.
    const path = `/v1/requests?id=${encodeURIComponent(id)}`;
    const request = { path, lateAfter: TUNING.lateReply, failAfter: TUNING.laterSilence, signal };
    let text = "";
    for await (const { lines } of this.#gateways.send(request)) text += lines.join("");
    return parseReply(text);
  }
}

function withMethods(method: (name: string) => unknown): object {
  // `await` and `JSON.stringify` look for these on any object, and must not make a call.
  const isFunction = (name: string | symbol): name is string =>
    typeof name === "string" && name !== "then" && name !== "toJSON";
  return new Proxy({}, { get: (_, name) => (isFunction(name) ? method(name) : undefined) });
}

async function* resultsOf(replies: AsyncIterable<FinalReply>): AsyncGenerator<unknown> {
  for await (const reply of replies) yield resultOf(reply);
}

function resultOf<Result>(reply: FinalReply<Result>): Result {
  if (reply.outcome === "aborted") throw new Aborted(reply.error, reply.id, reply.position);
  return reply.result;
}

/** A timer with a delay of over 24 days, such as `Infinity`, would fire at once. */
function timerDelay(milliseconds: number): number {
  return Math.min(Math.ceil(milliseconds), 2 ** 31 - 1);
}
