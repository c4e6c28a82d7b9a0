// Writes Larkspur's types, which the tests are compiled against.

import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";

const input = execFileSync(process.env.LARKSPUR, ["openapi"]);
writeFileSync("test/larkspur.ts", execFileSync("node", ["dist/cli.js", "-"], { input }));
