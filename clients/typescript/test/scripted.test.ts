// The client against a scripted `fetch`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "epochwright";

const gateways = "http://127.0.0.1:1";

test("an ID does not follow from the client's memory, which a snapshot may copy", (t) => {
  const client = new Client({ gateways });
  const random = t.mock.method(crypto, "getRandomValues");
  assert.notEqual(client.newId(), client.newId());
  assert.equal(random.mock.callCount(), 2);
});

for (const [ids, id] of [
  ["different IDs", (n: number) => `${n}`],
  ["one ID", () => "same"],
] as const) {
  test(`calls with ${ids} whose replies are late hold up no other`, async () => {
    const over = new AbortController();
    // The response never falls silent, so no attempt times out.
    const answer: typeof fetch = async (_url, init) => {
      const lines = String(init?.body ?? "").split("\n");
      const prompt = lines.filter((line) => line.includes("prompt")).map((it) => JSON.parse(it));
      const reply = ({ id }: { id: string }) =>
        `${JSON.stringify({ id, outcome: "committed", result: 7, position: [1, 1] })}\n`;
      const encoder = new TextEncoder();
      const body = new ReadableStream({
        start: (stream) => stream.enqueue(encoder.encode(prompt.map(reply).join(""))),
        pull: async (stream) => {
          await sleep(100);
          if (over.signal.aborted || !init?.body) stream.close();
          else stream.enqueue(encoder.encode(" "));
        },
      });
      return new Response(body);
    };
    const client = new Client({ gateways, fetch: answer, timeoutMs: 600_000 });
    const cancels = Array.from({ length: 300 }, () => new AbortController());
    try {
      for (const [n, { signal }] of cancels.entries()) {
        client.call("a", "late", "f", {}, { id: id(n), signal }).catch(() => {});
        await sleep(3);
      }
      assert.equal(await client.call("a", "prompt", "f", {}, { timeoutMs: 15_000 }), 7);
    } finally {
      for (const cancel of [...cancels, over]) cancel.abort();
    }
  });
}
