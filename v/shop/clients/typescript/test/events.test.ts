import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "epochwright";
import { Cluster } from "./cluster.js";
import { application } from "./larkspur.js";

test("an event stream misses nothing although its gateway is killed", () =>
  Cluster.run(async (cluster) => {
    const { gateways } = cluster;
    const client = new Client({ application, gateways });
    await client.entity("wallet", "ada").deposit({ amount: 100 });
    const sell = async (seat: string) => {
      await client.entity("seat", seat).list({ price: 1, promoter: "p" });
      await client.entity("hold", seat).place({ fan: "ada", seat, seconds: 600 });
      await client.entity("hold", seat).confirm();
    };

    let streamUrl = "";
    const spy: typeof fetch = (url, init) => {
      if (String(url).includes("/v1/events/")) streamUrl = String(url);
      return fetch(url, init);
    };
    const stream = new Client({ gateways, fetch: spy }).events<{ fan: string }>("tickets");
    const seen = new Set<string>();
    let cursor: string | undefined;
    await sell("s1");
    for await (const event of stream) {
      assert.equal(event.value.fan, "ada");
      seen.add(event.key);
      if (seen.size === 3) break;
      if (cursor !== undefined) continue;
      cursor = event.cursor;
      const serving = gateways.findIndex((url) => streamUrl.startsWith(url));
      cluster.signalGateway(serving, "SIGKILL");
      await Promise.all([sell("s2"), sell("s3")]);
    }
    assert.deepEqual([...seen].sort(), ["s1", "s2", "s3"]);

    const rest = new Set<string>();
    for await (const { key } of client.events("tickets", { after: cursor, follow: false })) {
      rest.add(key);
    }
    assert.deepEqual([...rest].sort(), ["s2", "s3"]);

    const bad = client.events("tickets", { after: "not a cursor" }).next();
    await assert.rejects(bad, { name: "Rejected" });
    const idle = client.events("lapses", { signal: AbortSignal.timeout(50) });
    assert.equal((await idle.next()).done, true);
  }));

test("an event stream whose connection dies silently is opened again", () =>
  Cluster.run(async ({ gateways }) => {
    const client = new Client({ application, gateways });
    await client.entity("wallet", "ada").deposit({ amount: 100 });
    await client.entity("seat", "s").list({ price: 1, promoter: "p" });
    await client.entity("hold", "s").place({ fan: "ada", seat: "s", seconds: 600 });
    await client.entity("hold", "s").confirm();

    // As behind a load balancer: the first stream's gateway is frozen, and another answers /healthz.
    let streams = 0;
    const balancer: typeof fetch = async (url, init) => {
      if (!String(url).includes("/v1/events/") || streams++ > 0) return fetch(url, init);
      const start = (body: ReadableStreamDefaultController) =>
        init?.signal?.addEventListener("abort", () => body.error(init.signal?.reason));
      return new Response(new ReadableStream({ start }));
    };
    const reader = new Client({ gateways, fetch: balancer });
    const stream = reader.events("tickets", { signal: AbortSignal.timeout(30_000) });
    assert.equal((await stream.next()).value?.key, "s");

    // A stream that is merely idle stays open.
    await stream.return(undefined);
    streams = 1;
    await reader.events("lapses", { signal: AbortSignal.timeout(7000) }).next();
    assert.equal(streams, 2);
  }));
