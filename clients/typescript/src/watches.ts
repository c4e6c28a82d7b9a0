// All of a client's watches share one request. A gateway keeps nothing of it, so whenever it breaks or
// the watches change, it is simply sent again. Each watch then starts with a fresh read.

import type { Line } from "./batcher.js";
import { Rejected } from "./errors.js";
import { backoff, type Gateways, sleep } from "./gateways.js";
import { stringify } from "./json.js";
import { comparePositions, type FinalReply, type Position, parseReply } from "./reply.js";
import { TUNING } from "./tuning.js";

/** One watch's newest reply. */
class Slot {
  readonly text: string;
  reply: FinalReply | undefined;
  rejection: Rejected | undefined;
  isStopped = false;
  #wake = () => {};

  constructor(line: Line) {
    this.text = stringify(line);
  }

  update(change: Partial<Pick<Slot, "reply" | "rejection" | "isStopped">>): void {
    Object.assign(this, change);
    this.#wake();
  }

  changed(): Promise<undefined> {
    return new Promise((resolve) => {
      this.#wake = () => resolve(undefined);
    });
  }
}

export class Watches {
  readonly #gateways: Gateways;
  readonly #slots = new Map<string, Slot>();
  #request = new AbortController();
  #lastCall: Position = [];

  constructor(gateways: Gateways) {
    this.#gateways = gateways;
  }

  /** From now on, no watch gives a value from before this call. */
  noteCall(position: Position): void {
    this.#lastCall = later(this.#lastCall, position);
  }

  /** `read` sends the same line as a read. */
  async *watch(
    line: Line,
    read: () => Promise<FinalReply>,
    signal?: AbortSignal,
  ): AsyncGenerator<FinalReply> {
    const slot = new Slot(line);
    const stop = () => {
      slot.update({ isStopped: true });
      if (this.#slots.delete(line.id)) this.#restart();
    };
    if (signal?.aborted) return;
    signal?.addEventListener("abort", stop);
    this.#slots.set(line.id, slot);
    this.#restart();
    try {
      let shown: string | undefined;
      let floor: Position = [];
      let isFloorSet = false;
      while (!slot.isStopped) {
        if (slot.rejection) throw slot.rejection;
        const { reply } = slot;
        const value = reply && textOf(reply);
        if (!reply || value === shown) {
          await slot.changed();
          continue;
        }
        // Only once for each value, or a busy client would never get one.
        if (!isFloorSet) floor = later(floor, this.#lastCall);
        isFloorSet = true;
        let { position } = reply;
        if (comparePositions(position, floor) < 0) {
          // A call that has not changed this value brings no other, so it takes a read to tell.
          await Promise.race([slot.changed(), sleep(TUNING.watchReplacement)]);
          if (slot.reply !== reply || slot.isStopped) continue;
          const fresh = await Promise.race([slot.changed(), read().catch(() => undefined)]);
          if (!fresh || textOf(fresh) !== value) continue;
          position = fresh.position;
        }
        [shown, floor, isFloorSet] = [value, position, false];
        yield { ...reply, position };
      }
    } finally {
      signal?.removeEventListener("abort", stop);
      stop();
    }
  }

  #restart(): void {
    this.#request.abort();
    this.#request = new AbortController();
    if (this.#slots.size > 0) void this.#follow(this.#request.signal);
  }

  async #follow(signal: AbortSignal): Promise<void> {
    // Watches that start together share a request.
    await sleep(TUNING.linger);
    for (let failures = 1; !signal.aborted && this.#slots.size > 0; failures++) {
      const began = performance.now();
      await this.#followOnce(signal).catch(() => {});
      if (signal.aborted) return;
      if (performance.now() - began > TUNING.maxPause) failures = 1;
      await sleep(backoff(failures));
    }
  }

  async #followOnce(signal: AbortSignal): Promise<void> {
    const body = [...this.#slots.values()].map(({ text }) => text).join("\n");
    const limits = { lateAfter: TUNING.lateWatch, failAfter: 2 * TUNING.lateWatch };
    const request = { path: "/v1/watch", body, bodyBytes: body.length, ...limits, signal };
    let refusedAt = Number.POSITIVE_INFINITY;
    for await (const { status, lines } of this.#gateways.send(request)) {
      for (const line of lines) {
        if (signal.aborted) return;
        if (status === 200 && !line.startsWith("data:")) continue;
        const reply = parseReply(status === 200 ? line.slice("data:".length) : line);
        if (reply.outcome === "retry") {
          this.#gateways.lastError = reply.error.code;
          refusedAt = Math.min(refusedAt, performance.now());
        } else if (reply.outcome === "rejected") {
          for (const id of status === 200 ? [reply.id ?? ""] : [...this.#slots.keys()]) {
            this.#slots.get(id)?.update({ rejection: new Rejected(reply.error) });
            this.#slots.delete(id);
          }
        } else {
          this.#slots.get(reply.id)?.update({ reply });
        }
      }
      // The gateway had no room for some watch. The others go on for a while, and then all start again.
      if (performance.now() - refusedAt > TUNING.lateWatch) return;
    }
  }
}

function later(one: Position, other: Position): Position {
  return comparePositions(one, other) < 0 ? other : one;
}

function textOf(reply: FinalReply): string {
  return stringify(reply.outcome === "committed" ? [reply.result] : reply.error);
}
