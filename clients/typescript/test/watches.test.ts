import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client } from "epochwright";
import { Cluster } from "./cluster.js";
import { application } from "./larkspur.js";

test("watches share one request, show the client's own calls, and outlive their gateway", () =>
  Cluster.run(async (cluster) => {
    const { gateways } = cluster;
    const requests: { url: string; signal: AbortSignal | null | undefined }[] = [];
    const spy: typeof fetch = (url, init) => {
      if (String(url).endsWith("/v1/watch")) requests.push({ url: `${url}`, signal: init?.signal });
      return fetch(url, init);
    };
    const open = () => requests.filter(({ signal }) => !signal?.aborted);
    const client = new Client({ application, gateways, fetch: spy });
    const [ada, bo] = [client.watch("wallet", "ada").get(), client.watch("wallet", "bo").get()];
    const balanceOf = async (watch: typeof ada) => (await watch.next()).value.balance;
    assert.deepEqual(await Promise.all([balanceOf(ada), balanceOf(bo)]), [0, 0]);
    assert.equal(open().length, 1);

    await client.entity("wallet", "bo").deposit({ amount: 7 });
    for (let round = 1; round <= 10; round++) {
      // The first deposit's value is there to be taken, and out of date.
      await client.entity("wallet", "ada").deposit({ amount: 1 });
      await setTimeout(15 * round);
      await client.entity("wallet", "ada").deposit({ amount: 1 });
      assert.equal(await balanceOf(ada), 2 * round);
    }
    // This value is older than all those calls, and no other will come.
    assert.equal(await balanceOf(bo), 7);

    const serving = gateways.findIndex((url) => requests.at(-1)?.url.startsWith(url));
    cluster.signalGateway(serving, "SIGKILL");
    await new Client({ application, gateways }).entity("wallet", "bo").deposit({ amount: 1 });
    assert.equal(await balanceOf(bo), 8);

    await Promise.all([ada.return(undefined), bo.return(undefined)]);
    assert.equal(open().length, 0);
  }));

test("a watch ends with a rejection, an abort or its signal, and harms no other", () =>
  Cluster.run(async ({ gateways }) => {
    const client = new Client({ application, gateways });
    const stop = new AbortController();
    const good = client.watch("wallet", "ada").get({}, { signal: stop.signal });
    assert.equal((await good.next()).value.balance, 0);

    const transfer = { to: "bo", amount: 1 };
    await assert.rejects(client.watch("wallet", "ada").transfer(transfer).next(), {
      name: "Aborted",
    });
    const replies = client.watchReplies("wallet", "ada", "transfer", transfer);
    assert.equal((await replies.next()).value.error.code, "insufficient_funds");
    await client.entity("wallet", "ada").deposit({ amount: 1 });
    await assert.rejects(replies.next(), { name: "Rejected", code: "not_read_only" });

    assert.equal((await good.next()).value.balance, 1);
    const waiting = good.next();
    stop.abort();
    assert.equal((await waiting).done, true);
  }));
