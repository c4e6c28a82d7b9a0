import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, comparePositions } from "epochwright";
import { Cluster } from "./cluster.js";
import { application } from "./larkspur.js";

/** A client that counts its batches and the reads in them. */
function counting(gateways: string[]) {
  const sent = { batches: 0, reads: 0 };
  const spy: typeof fetch = (url, init) => {
    if (init?.body) sent.batches += 1;
    sent.reads += String(init?.body).split('"read":true').length - 1;
    return fetch(url, init);
  };
  return { client: new Client({ application, gateways, fetch: spy }), sent };
}

test("on a healthy cluster", (t) =>
  Cluster.run(async ({ gateways }) => {
    const client = new Client({ application, gateways });

    await t.test("calls are typed, and an abort throws", async () => {
      const wallet = client.entity("wallet", "a/b ü");
      const balance: number = (await wallet.deposit({ amount: 5 })).balance;
      assert.equal(balance, 5);
      const transfer = wallet.transfer({ to: "bo", amount: 6 });
      await assert.rejects(transfer, { name: "Aborted", code: "insufficient_funds" });
      // @ts-expect-error: the amount must be a number
      await assert.rejects(wallet.deposit({ amount: "5" }), { name: "Rejected" });
      // @ts-expect-error: the function is internal
      await assert.rejects(wallet.debit({ amount: 1 }), { code: "unknown_function" });
    });

    await t.test("an ID takes effect once, and can be looked up", async () => {
      const deposit = (amount: number) =>
        client.entity("wallet", "once").deposit({ amount }, { id: "order/1" });
      assert.equal(await client.request("order/1"), undefined);
      assert.deepEqual(await Promise.all([deposit(5), deposit(5)]), Array(2).fill({ balance: 5 }));
      await assert.rejects(deposit(6), { name: "Rejected", code: "id_reused" });
      assert.equal((await client.request("order/1"))?.outcome, "committed");
    });

    await t.test("an expired ID is an unknown outcome", async () => {
      const expiring = new Client({ gateways, idLifetimeMs: 600_000 });
      assert.match((await expiring.send("wallet", "ada", "get")).id, /^until:\d+:/);
      const late = client.call("wallet", "ada", "get", {}, { id: "until:5:late" });
      await assert.rejects(late, { name: "OutcomeUnknown", code: "id_expired" });
    });

    await t.test("concurrent calls share batches, and read-only functions are reads", async () => {
      const { client, sent } = counting(gateways);
      const wallet = client.entity("wallet", "many");
      await Promise.all(Array.from({ length: 2500 }, () => wallet.deposit({ amount: 1 })));
      assert.equal((await wallet.get()).balance, 2500);
      assert.ok(sent.batches < 100 && sent.reads > 0, JSON.stringify(sent));
      const write = client.read("wallet", "many", "deposit", { amount: 1 });
      await assert.rejects(write, { name: "Rejected", code: "not_read_only" });
    });

    await t.test("each call of a batch has its own caller's traceparent", async () => {
      const parents = [`00-${"ab".repeat(16)}-${"cd".repeat(8)}-01`, undefined];
      const sent: string[] = [];
      const spy: typeof fetch = (url, init) => {
        if (init?.body) sent.push(...String(init.body).trim().split("\n"));
        return fetch(url, init);
      };
      let calls = 0;
      const traced = new Client({ gateways, fetch: spy, traceparent: () => parents[calls++] });
      await Promise.all(parents.map((_, n) => traced.call("wallet", String(n), "get")));
      const byKey = new Map(sent.map((line) => JSON.parse(line)).map((line) => [line.key, line]));
      assert.deepEqual([byKey.get("0").traceparent, byKey.get("1").traceparent], parents);
    });

    await t.test("a later call has a higher position", async () => {
      const first = await client.send("wallet", "ada", "get", {}, { read: true });
      const second = await client.send("wallet", "ada", "get");
      assert.ok(comparePositions(first.position, second.position) < 0);
    });

    await t.test("integers beyond 2^53 stay exact", async () => {
      const wallet = client.entity("wallet", "rich");
      const amount = 10 ** 12 - 1;
      await Promise.all(Array.from({ length: 9009 }, () => wallet.deposit({ amount })));
      assert.equal((await wallet.get()).balance, 9009n * BigInt(amount));
      assert.deepEqual(await client.call("wallet", "big", "deposit", { amount: 7n }), {
        balance: 7,
      });
    });

    await t.test("a bad call fails alone", async () => {
      const wallet = client.entity("wallet", "bad");
      const outcomes = await Promise.allSettled([
        wallet.set_profile({ profile: "é".repeat(600_000) }),
        wallet.deposit({ amount: 1 }, { id: "x".repeat(129) }),
        wallet.deposit({ amount: Number.NaN }),
        client.entity("wallet", "\ud800").deposit({ amount: 1 }),
        wallet.deposit({ amount: 1 }),
      ]);
      const names = outcomes.map((it) => (it.status === "rejected" ? it.reason.name : "ok"));
      assert.deepEqual(names, ["Rejected", "Rejected", "TypeError", "Rejected", "ok"]);
    });
  }));

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  test(`every call takes effect once although a gateway gets ${signal}`, () =>
    Cluster.run(async (cluster) => {
      const wallet = new Client({ application, gateways: cluster.gateways }).entity("wallet", "w");
      const balances: number[] = [];
      const caller = async () => {
        for (let call = 0; call < 40; call++) {
          balances.push((await wallet.deposit({ amount: 1 })).balance);
          if (balances.length === 1000) cluster.signalGateway(0, signal);
        }
      };
      await Promise.all(Array.from({ length: 100 }, caller));
      if (signal === "SIGSTOP") cluster.signalGateway(0, "SIGCONT");
      const expected = Array.from({ length: 4000 }, (_, index) => index + 1);
      assert.deepEqual(
        balances.sort((a, b) => a - b),
        expected,
      );
      assert.equal((await wallet.get()).balance, 4000);
    }));
}

test("a call whose reply is lost is sent again with its ID", () =>
  Cluster.run(async ({ gateways }) => {
    let losses = 3;
    const lossy: typeof fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (!init?.body || losses-- <= 0) return response;
      return new Response((await response.text()).slice(0, 20));
    };
    const wallet = new Client({ application, gateways, fetch: lossy }).entity("wallet", "w");
    assert.deepEqual(await wallet.deposit({ amount: 1 }), { balance: 1 });
    assert.ok(losses < 0);
  }));

test("a rejection after an attempt that may have arrived is an unknown outcome", async () => {
  const rejection = '{"id":null,"outcome":"rejected","error":{"code":"unauthorized","message":""}}';
  const statuses = [502, 401, 401];
  const fetch = async () => {
    const status = statuses.shift();
    return new Response(status === 401 ? rejection : "<html>", { status });
  };
  const client = new Client({ gateways: "http://127.0.0.1:1", fetch });
  await assert.rejects(client.call("wallet", "w", "get"), { name: "OutcomeUnknown" });
  await assert.rejects(client.call("wallet", "w", "get"), { name: "Rejected" });
});

test("without a gateway, a call's outcome is unknown and a read is unavailable", async () => {
  const client = new Client({ gateways: "http://127.0.0.1:1", timeoutMs: 100 });
  const call = client.call("wallet", "w", "get", {}, { id: "mine" });
  await assert.rejects(call, { name: "OutcomeUnknown", id: "mine" });
  await assert.rejects(client.read("wallet", "w", "get"), { name: "Unavailable" });
  await assert.rejects(client.request("mine"), { name: "Unavailable" });
});

test("a client may wait without a limit", async () => {
  const reply = '{"id":"mine","outcome":"committed","result":7,"position":[1,1]}';
  const fetch = () => new Promise<Response>((end) => setTimeout(end, 20, new Response(reply)));
  const client = new Client({ gateways: "http://127.0.0.1:1", fetch, timeoutMs: Infinity });
  assert.equal(await client.call("wallet", "w", "get", {}, { id: "mine" }), 7);
  assert.equal((await client.request("mine"))?.outcome, "committed");
});
