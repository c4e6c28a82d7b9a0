// Reads a topic's events, and continues from the last cursor at another gateway if the stream breaks.

import { Rejected, Unavailable } from "./errors.js";
import { backoff, type Gateways, sleep } from "./gateways.js";
import { parse } from "./json.js";
import { type Position, parseReply } from "./reply.js";
import { TUNING } from "./tuning.js";

/** An event that a committed transaction emitted. `position` and `index` together identify it. */
export interface Event<Value = unknown> {
  /** Pass this as `after` to continue behind this event. */
  cursor: string;
  position: Position;
  index: number;
  entity: string;
  key: string;
  value: Value;
}

export interface EventOptions {
  /** The cursor of the last event that was handled. Without it, the oldest kept event comes first. */
  after?: string | undefined;
  /** If false, the stream ends after the events of all calls that were answered before it began. */
  follow?: boolean;
  /** Ends the stream. */
  signal?: AbortSignal;
}

export async function* readEvents<Value>(
  gateways: Gateways,
  topic: string,
  { after, follow = true, signal }: EventOptions,
  timeout: number,
): AsyncGenerator<Event<Value>> {
  let failures = 0;
  let progressAt = performance.now();
  while (!signal?.aborted) {
    // With heartbeats, silence means that the connection is dead, and not that the topic is idle.
    const query = new URLSearchParams({
      follow: `${follow}`,
      heartbeat: "true",
      // Node's `fetch` takes a broken response for a whole one if it has `Connection: close`.
      ...(follow ? {} : { end: "true" }),
      after: after ?? "",
    });
    const path = `/v1/events/${encodeURIComponent(topic)}?${query}`;
    const limits = { lateAfter: TUNING.lateEvent, failAfter: TUNING.laterSilence };
    const chunks = gateways.send({ path, ...limits, signal });
    try {
      for await (const { status, lines } of chunks) {
        for (const line of lines) {
          if (status !== 200) {
            const reply = parseReply(line);
            if (reply.outcome === "rejected") throw new Rejected(reply.error);
            if (reply.outcome === "retry") gateways.lastError = reply.error.code;
            continue;
          }
          const event = parse(line) as Event<Value> | null;
          if (event === null) return;
          yield event;
          if (signal?.aborted) return;
          [after, failures, progressAt] = [event.cursor, 0, performance.now()];
        }
      }
    } catch (error) {
      if (error instanceof Rejected) throw error;
    }
    if (!follow && performance.now() - progressAt >= timeout) {
      throw new Unavailable({ code: "timeout", message: gateways.lastError });
    }
    await sleep(backoff(++failures));
  }
}
