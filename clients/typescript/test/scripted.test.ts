// The client against a scripted `fetch`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "epochwright";

const gateways = "http://127.0.0.1:1";

test("an ID does not follow from the memory of an idle client, which a snapshot may copy", async (t) => {
  const client = new Client({ gateways });
  const ids = Array.from({ length: 2000 }, () => client.newId());
  assert.equal(new Set(ids).size, ids.length);
  for (const id of ids) assert.match(id, /^[0-9a-f]{32}$/);
  await null;
  t.mock.method(crypto, "getRandomValues", (bytes: Uint8Array) => bytes.fill(7));
  assert.equal(client.newId(), "7".repeat(32));
});

test("no batch passes the 1 MiB that nginx allows, in any script", async () => {
  const sizes: number[] = [];
  const answer: typeof fetch = async (_url, init) => {
    sizes.push(Buffer.byteLength(String(init?.body)));
    const reply = (line: string) =>
      `${JSON.stringify({ id: JSON.parse(line).id, outcome: "committed", position: [1, 1] })}\n`;
    return new Response(String(init?.body).split("\n").map(reply).join(""));
  };
  const client = new Client({ gateways, fetch: answer });
  const texts = ["x".repeat(2000), "票".repeat(2000), "x".repeat(1_020_000)];
  const calls = texts.flatMap((text) => Array(text.length > 2000 ? 2 : 600).fill({ text }));
  await Promise.all(calls.map((args) => client.call("a", "k", "f", args)));
  assert.ok(sizes.length < 12 && Math.max(...sizes) <= 1 << 20, String(sizes));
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

test("a query of an index is a read with all of its parts", async () => {
  const sent: unknown[] = [];
  const result = { entries: [{ key: "17", values: ["lear"] }], next: null };
  const answer: typeof fetch = async (_url, init) => {
    const line = JSON.parse(String(init?.body));
    sent.push([line.read, line.entity, line.function, line.args]);
    const reply = { id: line.id, outcome: "committed", position: [1, 1], result };
    return new Response(`${JSON.stringify(reply)}\n`);
  };
  const lear = new Client({ gateways, fetch: answer }).index("order", "by_show").prefix("lear");
  assert.deepEqual(await lear.range(new Date(0)).after("02").descending(5), result);
  assert.equal(await lear.get(null), "17");
  const start = "1970-01-01T00:00:00.000Z";
  const target = [true, "$indexes", "order.by_show"];
  assert.deepEqual(sent, [
    [...target, { prefix: ["lear"], start, after: "02", limit: 5, descending: true }],
    [...target, { prefix: ["lear", null], single: true }],
  ]);

  await lear.range(3).range(undefined, 6).ascending(5);
  assert.deepEqual(sent[2], [...target, { prefix: ["lear"], start: 3, stop: 6, limit: 5 }]);
  assert.throws(() => lear.range(3).range(1), TypeError);
  assert.throws(() => lear.startsWith("ab").startsWith("a"), TypeError);
});

test("a slow upload is not taken for silence", async () => {
  let attempts = 0;
  const answer: typeof fetch = async (_url, init) => {
    if (!init?.body) return new Response("ok");
    attempts += 1;
    await sleep(3000, null, { signal: init.signal ?? undefined });
    const { id } = JSON.parse(String(init.body));
    return new Response(JSON.stringify({ id, outcome: "committed", result: 7, position: [1, 1] }));
  };
  const client = new Client({ gateways, fetch: answer });
  assert.equal(await client.call("a", "k", "f", { text: "x".repeat(1_000_000) }), 7);
  assert.equal(attempts, 1);
});

test("a stream that ends without its last line is read on", async () => {
  const bodies = ['{"cursor":"a"}\n', "", '{"cursor":"b"}\nnull\n'];
  const client = new Client({ gateways, fetch: async () => new Response(bodies.shift()) });
  const cursors = [];
  for await (const { cursor } of client.events("t", { follow: false })) cursors.push(cursor);
  assert.deepEqual(cursors, ["a", "b"]);
});

test("members that JSON would leave out are refused", async (t) => {
  class Refund {
    get cents() {
      return 5;
    }
  }
  for (const value of [new Refund(), Object.create({ cents: 5 })]) {
    await assert.rejects(textOf(t, { value }), TypeError);
  }
});

test("a prefix does not take undefined for null", () => {
  const all = new Client({ gateways }).index("order", "by_show");
  assert.throws(() => all.prefix(undefined as unknown as string), TypeError);
});

test("large integers keep their place in a list and in a union", () => {
  const properties = {
    list: { type: "array", items: { type: "integer" } },
    either: { type: ["integer", "string"] },
  };
  const body = { content: { "application/json": { schema: { type: "object", properties } } } };
  const post = { requestBody: body, responses: { 200: body } };
  const paths = { "/v1/call/a/{key}/f": { post } };
  const input = JSON.stringify({ info: {}, paths, components: { schemas: {} } });
  const types = String(execFileSync("node", ["dist/cli.js", "--bigint", "-"], { input }));
  assert.match(types, /\(number \| bigint\)\[\]/);
  assert.match(types, /number \| bigint \| string/);
});

test("an object without declared members is typed as having any", () => {
  const json = (schema: object) => ({ content: { "application/json": { schema } } });
  const args = { type: "object", properties: { more: { type: "object" } } };
  const post = { requestBody: json(args), responses: { 200: json({}) } };
  const paths = { "/v1/call/fan/{key}/note": { post } };
  const input = JSON.stringify({ info: { version: "1" }, paths, components: { schemas: {} } });
  const types = execFileSync("node", ["dist/cli.js", "-"], { input }).toString();
  assert.match(types, /more\?: \{\s+\[k: string\]: unknown;/);
  assert.equal(types.split("[k: string]").length, 2);
});

test("a busy client leaves out a slow gateway, and returns when it is quick again", async () => {
  let delay = 100;
  let used = new Set<string>();
  const answer: typeof fetch = async (url, init) => {
    const { port } = new URL(String(url));
    if (init?.body === undefined) {
      if (port === "2" && delay > 0) await sleep(delay);
      return new Response("");
    }
    used.add(port);
    const { id } = JSON.parse(String(init.body));
    return new Response(JSON.stringify({ id, outcome: "committed", position: [1, 1] }));
  };
  const urls = [1, 2, 3].map((port) => `http://127.0.0.1:${port}`);
  const client = new Client({ gateways: urls, fetch: answer });
  const untilItUses = async (ports: string) => {
    const end = performance.now() + 60_000;
    do {
      assert.ok(performance.now() < end, `it uses ${[...used]}`);
      used = new Set();
      for (let call = 0; call < 30; call++) await client.call("a", "k", "f");
      await sleep(10);
    } while ([...used].sort().join() !== ports);
  };
  await untilItUses("1,3");
  delay = 0;
  await untilItUses("1,2,3");
});

test("a refused token is renewed once, and its calls keep their expiring IDs", async () => {
  const seen: string[][] = [];
  const answer: typeof fetch = async (_url, init) => {
    const token = new Headers(init?.headers).get("authorization") ?? "";
    const { id } = JSON.parse(String(init?.body));
    seen.push([token, id]);
    const error = { code: "unauthorized", message: "" };
    return token === "Bearer good"
      ? Response.json({ id, outcome: "committed", result: 7, position: [1, 1] })
      : Response.json({ id: null, outcome: "rejected", error }, { status: 401 });
  };
  const tokens = ["old", "good"];
  const client = new Client({ gateways, fetch: answer, token: async () => tokens.shift() ?? "" });
  assert.deepEqual([await client.call("a", "k", "f"), await client.call("a", "k", "f")], [7, 7]);
  const id = seen[0]?.[1] ?? "";
  assert.match(id, /^until:\d+:/);
  assert.deepEqual(seen.slice(0, 2), [
    ["Bearer old", id],
    ["Bearer good", id],
  ]);
  assert.equal(seen.length, 3);

  const signedOut = new Client({ gateways, fetch: answer, token: () => "old" });
  await assert.rejects(signedOut.call("a", "k", "f"), { name: "Rejected", code: "unauthorized" });
  assert.match(new Client({ gateways, token: "eyJ.e30.c2ln" }).newId(), /^until:/);
});

for (const status of [200, 503]) {
  test(`after \`overloaded\` in a ${status}, a call pauses and says that it is a retry`, async () => {
    const attempts: { at: number; isMarked: boolean }[] = [];
    const answer: typeof fetch = async (_url, init) => {
      const isMarked = new Headers(init?.headers).has("epochwright-retry");
      attempts.push({ at: performance.now(), isMarked });
      const error = { code: "overloaded", message: "" };
      const refusal = JSON.stringify({ id: status === 200 ? "a" : null, outcome: "retry", error });
      if (attempts.length === 1) return new Response(refusal, { status });
      return new Response('{"id":"a","outcome":"committed","result":7,"position":[1,1]}');
    };
    const onlyBatches: typeof fetch = async (url, init) =>
      init?.body ? answer(url, init) : new Response("{}");
    const client = new Client({ gateways, fetch: onlyBatches });
    assert.equal(await client.call("e", "k", "f", {}, { id: "a" }), 7);
    const [first, second] = attempts;
    assert.deepEqual([first?.isMarked, second?.isMarked], [false, true]);
    assert.ok(first && second && second.at - first.at > 150);
  });
}
