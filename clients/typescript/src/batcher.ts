// Sends calls in shared batches, and sends each again until it has a final reply or times out.
//
// - A call keeps its ID in every attempt, so it takes effect at most once.
// - `Aborted` and `Rejected` mean that no attempt had any effect. If one may have, the error is
//   `OutcomeUnknown`.
// - No batch contains an ID twice, because replies are matched to calls by ID.

import { OutcomeUnknown, Rejected, Unavailable } from "./errors.js";
import { backoff, type Gateways } from "./gateways.js";
import { stringify } from "./json.js";
import { type FinalReply, type Problem, parseReply, type Reply } from "./reply.js";
import { TUNING } from "./tuning.js";

export interface Line {
  id: string;
  entity: string;
  key: string;
  function: string;
  args: object;
  read?: true;
  traceparent?: string;
}

const MAX_ID_BYTES = 128;
const MAX_CALL_BYTES = 1 << 20;

class PendingCall {
  readonly id: string;
  readonly text: string;
  readonly bytes: number;
  readonly reply: Promise<FinalReply>;
  /** Above 0 if an attempt has ended without a final reply. Each one doubles the next pause. */
  attempts = 0;
  isDone = false;
  readonly #isRead: boolean;
  #resolve!: (reply: FinalReply) => void;
  #reject!: (error: Error) => void;

  constructor(line: Line) {
    this.id = line.id;
    this.text = stringify(line);
    this.bytes = byteLength(this.text);
    this.#isRead = line.read === true;
    this.reply = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
    // A gateway could not match its rejection of these to the call.
    const idBytes = byteLength(this.id);
    if (idBytes === 0 || idBytes > MAX_ID_BYTES || /\p{Surrogate}/u.test(this.id)) {
      throw new Rejected({ code: "bad_request", message: "an ID is 1 to 128 bytes of UTF-8" });
    }
    if (this.bytes > MAX_CALL_BYTES) {
      throw new Rejected({ code: "too_large", message: "a call may have at most 1 MiB" });
    }
  }

  finish(reply: Exclude<Reply, { outcome: "retry" }>): void {
    this.isDone = true;
    if (reply.outcome !== "rejected") {
      this.#resolve(reply);
      return;
    }
    // A rejection applies only to its own attempt, unless the ID belongs to another call.
    const { code } = reply.error;
    const isInDoubt = code === "id_expired" || (this.attempts > 0 && code !== "id_reused");
    this.#reject(
      isInDoubt && !this.#isRead
        ? new OutcomeUnknown(reply.error, this.id)
        : new Rejected(reply.error),
    );
  }

  giveUp(problem: Problem): void {
    this.isDone = true;
    this.#reject(this.#isRead ? new Unavailable(problem) : new OutcomeUnknown(problem, this.id));
  }
}

export class Batcher {
  readonly #gateways: Gateways;
  /** A set keeps its order, and takes out its first members cheaply. */
  readonly #queue = new Set<PendingCall>();
  #inFlight = 0;
  #isScheduled = false;
  #slotTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(gateways: Gateways) {
    this.#gateways = gateways;
  }

  async send(line: Line, timeout: number, signal?: AbortSignal): Promise<FinalReply> {
    signal?.throwIfAborted();
    const call = new PendingCall(line);
    const cancel = () => call.giveUp({ code: "cancelled", message: "the caller stopped waiting" });
    const expire = () => call.giveUp({ code: "timeout", message: this.#gateways.lastError });
    const timer = setTimeout(expire, timeout);
    signal?.addEventListener("abort", cancel);
    this.#enqueue([call]);
    try {
      return await call.reply;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", cancel);
    }
  }

  #enqueue(calls: PendingCall[]): void {
    for (const call of calls) this.#queue.add(call);
    if (this.#isScheduled) return;
    this.#isScheduled = true;
    const flush = () => {
      this.#isScheduled = false;
      this.#flush();
    };
    if (this.#inFlight === 0) queueMicrotask(flush);
    else setTimeout(flush, TUNING.linger);
  }

  #flush(most: number = TUNING.batchesInFlight): void {
    while (this.#inFlight < most) {
      clearTimeout(this.#slotTimer);
      this.#slotTimer = undefined;
      const batch = this.#takeBatch();
      if (batch.size === 0) return;
      this.#inFlight += 1;
      this.#attempt(batch).then(() => {
        this.#inFlight -= 1;
        if (!this.#isScheduled) this.#flush();
      });
    }
    if (this.#queue.size === 0) return;
    this.#slotTimer ??= setTimeout(() => this.#flush(this.#inFlight + 1), TUNING.slotWait);
  }

  #takeBatch(): Map<string, PendingCall> {
    const batch = new Map<string, PendingCall>();
    let bytes = 0;
    for (const call of this.#queue) {
      const isFull = batch.size === TUNING.batchCalls || bytes + call.bytes > TUNING.batchBytes;
      if (isFull && batch.size > 0) break;
      if (batch.has(call.id) && !call.isDone) continue;
      this.#queue.delete(call);
      if (call.isDone) continue;
      batch.set(call.id, call);
      bytes += call.bytes + 1;
    }
    return batch;
  }

  /** Sends the batch once. Calls that get no final reply return to the queue after a pause. */
  async #attempt(batch: Map<string, PendingCall>): Promise<void> {
    const calls = [...batch.values()];
    const isRetry = calls.some((call) => call.attempts > 0);
    const chunks = this.#gateways.send({
      hasOnlyRetries: calls.every((call) => call.attempts > 0),
      path: "/v1/batch",
      body: calls.map((call) => call.text).join("\n"),
      bodyBytes: calls.reduce((sum, call) => sum + call.bytes, 0),
      lateAfter: TUNING.lateReply,
      failAfter: isRetry ? TUNING.laterSilence : TUNING.firstSilence,
      isRetry,
    });
    try {
      for await (const { status, lines } of chunks) {
        for (const reply of lines.map(parseReply)) {
          if (reply.outcome === "retry") {
            this.#gateways.lastError = reply.error.code;
            if (reply.error.code !== "overloaded") continue;
            for (const call of status === 200 ? [batch.get(reply.id ?? "")] : calls) {
              if (call) call.attempts = Math.max(call.attempts, TUNING.doublingsInOverload);
            }
          } else if (status === 200) batch.get(reply.id ?? "")?.finish(reply);
          else if (reply.outcome === "rejected") for (const call of calls) call.finish(reply);
        }
      }
    } catch (error) {
      if (error instanceof SyntaxError) this.#gateways.lastError = "a reply was not JSON";
    }
    const unanswered = calls.filter((call) => !call.isDone);
    if (unanswered.length === 0) return;
    for (const call of unanswered) call.attempts += 1;
    for (const attempts of new Set(unanswered.map((call) => call.attempts))) {
      const alike = unanswered.filter((call) => call.attempts === attempts);
      setTimeout(() => this.#enqueue(alike), backoff(attempts));
    }
  }
}

function byteLength(text: string): number {
  return /[\u0080-\uffff]/.test(text) ? new TextEncoder().encode(text).length : text.length;
}
