import { parse } from "./json.js";

/** A transaction's place in the serial order. Compare two with {@link comparePositions}. */
export type Position = (number | bigint)[];

export interface Problem {
  code: string;
  message: string;
}

/** A reply that never changes, however often its request ID is sent. */
export type FinalReply<Result = unknown> =
  | { outcome: "committed"; id: string; result: Result; position: Position }
  | { outcome: "aborted"; id: string; error: Problem; position: Position };

export type Reply =
  | FinalReply
  | { outcome: "rejected"; id: string | null; error: Problem }
  | { outcome: "retry"; id: string | null; error: Problem };

/** Throws if the text is not a gateway's reply, such as a proxy's error page. */
export function parseReply(text: string): Reply {
  const reply = parse(text) as Reply | null;
  if (!reply || !["committed", "aborted", "rejected", "retry"].includes(reply.outcome)) {
    throw new Error("the response is not from a gateway");
  }
  return reply;
}

/** Returns a negative number if `a` comes first, a positive one if `b` does, and otherwise 0. */
export function comparePositions(a: Position, b: Position): number {
  for (const [index, left] of a.entries()) {
    const right = b[index];
    if (right === undefined || left > right) return 1;
    if (left < right) return -1;
  }
  return a.length - b.length;
}
