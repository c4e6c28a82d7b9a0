// Chooses the gateway for each HTTP request, and gives up on a request whose gateway is silent.
//
// A late reply does not show whether the gateway is frozen or the whole cluster is slow. So the
// client then checks the health of all gateways, and moves on only if another one answers first.
//
// A busy client also times those checks now and then, and prefers the gateways that answer soonest.

import type { Token } from "./token.js";
import { TUNING } from "./tuning.js";
import { Uplink } from "./uplink.js";

/** The gateways are compared once in this many requests at most, so that checks add little load. */
const REQUESTS_PER_COMPARISON = 50;
/** A slow gateway's checks are twice as late as most, and this many milliseconds more. */
const SLOW_MARGIN = 1;

interface Gateway {
  readonly url: string;
  heardAt: number;
  avoidUntil: number;
  /** The mean square of how far its recent health checks were behind the quickest, so that one stall shows. */
  square: number;
  isSlow: boolean;
  /** The running health check, which all late requests share. It gives true for "silent". */
  check?: Promise<boolean> | undefined;
}

export interface HttpRequest {
  path: string;
  /** With a body the request is a POST. */
  body?: string;
  bodyBytes?: number;
  /** After this long without any data, the gateway's health is checked. */
  lateAfter: number;
  /** After this long without any data, the request fails in any case. */
  failAfter: number;
  isRetry?: boolean;
  /** The gateway is told so, or the retries of a mild overload would look like a flood. */
  hasOnlyRetries?: boolean;
  signal?: AbortSignal | undefined;
}

/** The part of a response that has just arrived. The first one has no lines. */
export interface Chunk {
  status: number;
  lines: string[];
}

export class Gateways {
  /** What went wrong most recently, for the message of a timeout. */
  lastError = "no reply yet";
  readonly #all: Gateway[];
  readonly #token: Token;
  readonly #fetch: typeof fetch;
  readonly #uplink = new Uplink();
  #turn: number;
  #uncompared = 0;
  #compareAt = 0;

  constructor(urls: readonly string[], token: Token, customFetch?: typeof fetch) {
    if (urls.length === 0) throw new TypeError("a client needs at least one gateway's URL");
    this.#all = urls.map((url) => ({
      url: baseUrl(url),
      heardAt: 0,
      avoidUntil: 0,
      square: 0,
      isSlow: false,
    }));
    this.#token = token;
    this.#fetch = customFetch ?? ((input, init) => fetch(input, init));
    this.#turn = Math.floor(Math.random() * urls.length);
  }

  /** Makes one request to one gateway, and yields its lines. Throws if it breaks off. */
  async *send(request: HttpRequest): AsyncGenerator<Chunk> {
    const gateway = this.#choose(request.isRetry ?? false);
    const controller = new AbortController();
    const cancel = () => controller.abort(request.signal?.reason);
    request.signal?.throwIfAborted();
    request.signal?.addEventListener("abort", cancel);
    const arriving = <T>(part: Promise<T>, allowance = () => 0) =>
      this.#await(part, gateway, request, controller, allowance);
    const post = (headers: Record<string, string>) =>
      this.#fetch(gateway.url + request.path, {
        ...(request.body === undefined ? {} : { method: "POST", body: request.body }),
        headers: request.hasOnlyRetries ? { ...headers, "epochwright-retry": "1" } : headers,
        cache: "no-store",
        signal: controller.signal,
      });
    try {
      const response = await this.#token.send((headers) =>
        this.#uplink.carry(request.bodyBytes ?? 0, (allowance) =>
          arriving(post(headers), allowance),
        ),
      );
      const { status } = response;
      yield { status, lines: [] };
      const reader = response.body?.getReader();
      const decoder = new TextDecoder();
      let partial = "";
      while (reader) {
        const { done, value } = await arriving(reader.read());
        const lines = decoder.decode(value, { stream: !done }).split("\n");
        lines[0] = partial + lines[0];
        if (!done) partial = lines.pop()?.trimStart() ?? "";
        yield { status, lines: lines.filter((line) => line.trim() !== "") };
        if (done) return;
      }
    } catch (error) {
      if (!request.signal?.aborted) {
        gateway.avoidUntil = performance.now() + TUNING.avoidFailed;
        this.lastError = `${gateway.url}: ${describe(error)}`;
      }
      throw error;
    } finally {
      request.signal?.removeEventListener("abort", cancel);
      controller.abort();
    }
  }

  /** Takes the quick gateways in turn. If all have failed recently, it takes the one that failed first. */
  #choose(isRetry: boolean): Gateway {
    const now = performance.now();
    const isDue = ++this.#uncompared >= REQUESTS_PER_COMPARISON && now >= this.#compareAt;
    if (isDue && this.#all.length > 1) void this.#compare();
    const healthy = this.#all.filter((gateway) => gateway.avoidUntil <= now);
    // The quick ones may have refused a retry's first attempt.
    const quick = healthy.filter((gateway) => isRetry || !gateway.isSlow);
    const usable = quick.length > 0 ? quick : healthy;
    return (
      usable[this.#turn++ % usable.length] ??
      this.#all.reduce((best, next) => (next.avoidUntil < best.avoidUntil ? next : best))
    );
  }

  /** Times a health check of each gateway. At most half count as slow, so the others can carry the load. */
  async #compare(): Promise<void> {
    const began = performance.now();
    this.#uncompared = 0;
    this.#compareAt = Number.POSITIVE_INFINITY;
    const time = async (gateway: Gateway) => {
      const took = (await this.#isHealthy(gateway)) ? performance.now() - began : Infinity;
      // Times are capped, so that one outage is soon forgotten.
      return { gateway, took: Math.min(took, TUNING.healthMargin) };
    };
    const checks = await Promise.all(this.#all.map(time));
    const quickest = Math.min(...checks.map(({ took }) => took));
    for (const { gateway, took } of checks) {
      gateway.square += ((took - quickest) ** 2 - gateway.square) / 8;
    }
    const squares = this.#all.map((gateway) => gateway.square).sort((a, b) => a - b);
    const usual = Math.sqrt(squares[(squares.length - 1) >> 1] ?? 0);
    for (const gateway of this.#all) {
      // A slow one must get as quick as most, or it would come and go.
      gateway.isSlow = Math.sqrt(gateway.square) > (gateway.isSlow ? 1 : 2) * usual + SLOW_MARGIN;
    }
    this.#compareAt = performance.now() + TUNING.healthMargin;
  }

  /** Waits for the next part of a response, and cancels the request if its gateway is silent. */
  async #await<T>(
    part: Promise<T>,
    gateway: Gateway,
    { lateAfter, failAfter }: HttpRequest,
    controller: AbortController,
    allowance: () => number,
  ): Promise<T> {
    const start = performance.now();
    let waiting = true;
    const timer = setInterval(async () => {
      const now = performance.now();
      const grace = Math.min(allowance(), TUNING.uploadGrace);
      const isSuspect = now - start >= grace && now - gateway.heardAt >= lateAfter / 2 + grace;
      const isSilent =
        now - start >= failAfter + allowance() || (isSuspect && (await this.#isSilent(gateway)));
      if (isSilent && waiting) controller.abort(new Error("the gateway does not respond"));
    }, lateAfter);
    try {
      const arrived = await part;
      gateway.heardAt = performance.now();
      return arrived;
    } finally {
      waiting = false;
      clearInterval(timer);
    }
  }

  #isSilent(gateway: Gateway): Promise<boolean> {
    gateway.check ??= new Promise<boolean>((decide) => {
      for (const other of this.#all) {
        this.#isHealthy(other).then((isHealthy) => {
          if (other === gateway) decide(!isHealthy);
          else if (isHealthy) setTimeout(decide, TUNING.healthMargin, true);
        });
      }
    }).finally(() => {
      gateway.check = undefined;
    });
    return gateway.check;
  }

  async #isHealthy(gateway: Gateway): Promise<boolean> {
    try {
      const signal = AbortSignal.timeout(TUNING.firstSilence);
      await (await this.#fetch(`${gateway.url}/healthz`, { cache: "no-store", signal })).text();
      gateway.heardAt = performance.now();
      return true;
    } catch {
      return false;
    }
  }
}

/** The pause after `attempts` attempts have failed, with jitter. */
export function backoff(attempts: number): number {
  const pause = Math.min(TUNING.firstPause * 2 ** (attempts - 1), TUNING.maxPause);
  return pause * (0.5 + Math.random() / 2);
}

export function sleep(milliseconds: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}

function baseUrl(text: string): string {
  if (!/^https?:\/\//.test(text)) {
    throw new TypeError(`"${text}" is not a gateway's URL, such as http://127.0.0.1:7400`);
  }
  return new URL(text).href.replace(/\/$/, "");
}

/** Node's `fetch` hides the useful part of an error in its cause. */
function describe(error: unknown): string {
  if (!(error instanceof Error)) return String(error);
  return error.cause ? describe(error.cause) : error.message;
}
