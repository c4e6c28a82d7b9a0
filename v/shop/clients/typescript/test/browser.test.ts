import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

declare const epochwright: typeof import("epochwright");

test("a bundle of the client works in a page of another site", async (t) => {
  const site = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  t.after(() => site.close());
  await once(site, "listening");
  const origin = `http://localhost:${(site.address() as AddressInfo).port}`;
  // It looks like a token that is confined to a prefix of request IDs.
  const token = "ids~staff-~secret";
  await Cluster.run(
    async ({ gateways }) => {
      const { outputFiles } = await build({
        entryPoints: ["dist/index.js"],
        bundle: true,
        globalName: "epochwright",
        write: false,
      });
      const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
      try {
        const page = await browser.newPage();
        await page.goto(origin);
        await page.addScriptTag({ content: outputFiles[0]?.text });
        const outcomes = await page.evaluate(
          async (options) => {
            const client = new epochwright.Client(options);
            return [
              await client.call("wallet", "ada", "deposit", { amount: 5 }),
              await client.call("wallet", "ada", "close").catch((error) => error.code),
              (await client.events("tickets", { follow: false }).next()).done,
              client.newId().startsWith("staff-"),
            ];
          },
          { gateways, token },
        );
        assert.deepEqual(outcomes, [{ balance: 5 }, "not_empty", true, true]);
      } finally {
        await browser.close();
      }
    },
    { EPOCHWRIGHT_ALLOW_ORIGINS: origin, EPOCHWRIGHT_TOKEN: token },
  );
});
