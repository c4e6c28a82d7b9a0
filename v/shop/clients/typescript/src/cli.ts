#!/usr/bin/env node
import { createReadStream } from "node:fs";
import { text } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { generate } from "./generate.js";

const USAGE = `Prints a TypeScript module with the types of an application's functions.

Usage: epochwright-types [--bigint] SOURCE > app.ts

SOURCE is a gateway's URL, a file with the output of \`APP openapi\`, or - for standard input.
A gateway's token is taken from EPOCHWRIGHT_TOKEN.

  --bigint  Type integers as \`number | bigint\`, for applications whose integers exceed 2^53.`;

async function load(source: string): Promise<string> {
  if (!/^https?:\/\//.test(source)) {
    return text(source === "-" ? process.stdin : createReadStream(source));
  }
  const token = process.env.EPOCHWRIGHT_TOKEN?.trim();
  const url = `${source.replace(/\/$/, "")}/v1/openapi.json`;
  const response = await fetch(url, { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (!response.ok) throw new Error(`${url} answered ${response.status}: ${await response.text()}`);
  return response.text();
}

try {
  const { values, positionals } = parseArgs({
    options: { bigint: { type: "boolean" }, help: { type: "boolean", short: "h" } },
    allowPositionals: true,
  });
  const [source, ...others] = positionals;
  if (values.help) console.log(USAGE);
  else if (source === undefined || others.length > 0)
    throw new Error(`give one SOURCE\n\n${USAGE}`);
  else process.stdout.write(await generate(JSON.parse(await load(source)), !!values.bigint));
} catch (error) {
  const { message, cause } = error as Error;
  console.error(`error: ${message}${cause instanceof Error ? `: ${cause.message}` : ""}`);
  process.exitCode = 1;
}
