// The client against a scripted `fetch`.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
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

/** The text that a call with this argument sends for it. */
async function textOf(t: TestContext, x: unknown): Promise<string> {
  let text = "";
  const fetch = t.mock.method(globalThis, "fetch", async (_url: URL, { body }: RequestInit) => {
    text = /"args":\{"x":(.*)\}\}/.exec(body as string)?.[1] ?? "";
    return new Response('{"id":"a","outcome":"committed","result":7,"position":[1,1]}\n');
  });
  try {
    await new Client({ gateways }).call("e", "k", "f", { x }, { id: "a" });
    return text;
  } finally {
    fetch.mock.restore();
  }
}

test("an argument is sent as exactly what it is", async (t) => {
  class Seat {
    row = 3;
    note = undefined;
  }
  for (const [value, text] of [
    [2 ** 60, "1152921504606846976"],
    [-(2 ** 70), "-1180591620717411303424"],
    [{ toJSON: () => 2 ** 60 }, "1152921504606846976"],
    [
      [2n ** 64n, 0.1, null, undefined, true, '"'],
      '[18446744073709551616,0.1,null,null,true,"\\""]',
    ],
    [new Seat(), '{"row":3}'],
    [new Date(0), '"1970-01-01T00:00:00.000Z"'],
    [{ isLosslessNumber: true }, '{"isLosslessNumber":true}'],
  ] as const) {
    assert.equal(await textOf(t, value), text);
  }
});

test("an argument that JSON would change is refused before it is sent", async (t) => {
  for (const value of [
    new Map([["a", 1]]),
    new Set([1]),
    new Uint8Array(2),
    new Date(Number.NaN),
    Promise.resolve(1),
    { toJSON: () => Number.NaN },
    Symbol("a"),
    () => 1,
  ]) {
    await assert.rejects(textOf(t, { inner: [value] }), TypeError);
  }
});

/** What a call returns if its result has this text. */
function resultOf(text: string): Promise<unknown> {
  const reply = `{"id":"a","outcome":"committed","result":${text},"position":[1,1]}\n`;
  const client = new Client({ gateways, fetch: async () => new Response(reply) });
  return client.call("e", "k", "f", {}, { id: "a" });
}

test("any JSON is read beside a large integer", async () => {
  const large = 2n ** 64n + 1n;
  for (const [text, value] of [
    ['{"1":"a","1":"b"}', { 1: "b" }],
    [`{"a":${large},"a":1,"b":1,"b":-${large}}`, { a: 1, b: -large }],
    [`{"__proto__":${large}}`, { ["__proto__"]: large }],
    [`["\\\\","\\"${large}",${large}]`, ["\\", `"${large}`, large]],
    [
      "[9007199254740991,1e30,0.12345678901234568,null]",
      [2 ** 53 - 1, 1e30, 0.12345678901234568, null],
    ],
    [JSON.stringify('"'.repeat(1 << 19)), '"'.repeat(1 << 19)],
  ] as const) {
    assert.deepEqual(await resultOf(`[${text},${large}]`), [value, large]);
  }
  let deep = await resultOf(`${"[".repeat(100_000)}${large}${"]".repeat(100_000)}`);
  while (Array.isArray(deep)) deep = deep[0];
  assert.equal(deep, large);
});
