import assert from "node:assert/strict";
import { test } from "node:test";
import { build } from "esbuild";
import { chromium } from "playwright-core";
import { Cluster } from "./cluster.js";

declare const epochwright: typeof import("epochwright");

test("a bundle of the client works in a browser", () =>
  Cluster.run(async ({ gateways: [gateway = ""] }) => {
    const { outputFiles } = await build({
      entryPoints: ["dist/index.js"],
      bundle: true,
      globalName: "epochwright",
      write: false,
    });
    const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
    try {
      const page = await browser.newPage();
      await page.goto(`${gateway}/healthz`);
      await page.addScriptTag({ content: outputFiles[0]?.text });
      const outcomes = await page.evaluate(async (gateways) => {
        const client = new epochwright.Client({ gateways });
        return [
          await client.call("wallet", "ada", "deposit", { amount: 5 }),
          await client.call("wallet", "ada", "close").catch((error) => error.code),
          (await client.events("tickets", { follow: false }).next()).done,
        ];
      }, gateway);
      assert.deepEqual(outcomes, [{ balance: 5 }, "not_empty", true]);
    } finally {
      await browser.close();
    }
  }));
