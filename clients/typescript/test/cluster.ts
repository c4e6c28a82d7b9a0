// A real Larkspur cluster with two gateways. `cargo xtask typescript` sets LARKSPUR and PORT.
// If NGINX_PROGRAM names that program, each gateway is behind a proxy with the settings that we document.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import {
  copyFileSync,
  existsSync,
  mkdtempSync,
  readFileSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

interface Manifest {
  gateways: string[];
  processes: { role: string; pid: number }[];
}

export class Cluster {
  readonly #dir = mkdtempSync(join(tmpdir(), "epochwright-typescript-"));
  readonly #up: ChildProcess;
  readonly #proxies: { url: string; nginx: ChildProcess }[] = [];

  private constructor(environment: Record<string, string>) {
    const { LARKSPUR, PORT } = process.env;
    if (!LARKSPUR || !PORT) throw new Error("run these tests with `cargo xtask typescript`");
    const shape = ["--workers", "2", "--gateways", "2", "--partitions", "16", "--no-restart"];
    const words = ["up", "--dir", this.#dir, "--port", PORT, ...shape];
    this.#up = spawn(LARKSPUR, words, {
      env: { ...process.env, ...environment },
      stdio: ["ignore", "ignore", "inherit"],
    });
  }

  /** Runs `body` against a new cluster, and removes the cluster afterwards. */
  static async run(body: (cluster: Cluster) => Promise<void>, environment = {}) {
    const cluster = new Cluster(environment);
    const exited = once(cluster.#up, "exit");
    try {
      while (!existsSync(join(cluster.#dir, "cluster.json"))) {
        if (cluster.#up.exitCode !== null) throw new Error("the cluster did not start");
        await setTimeout(50);
      }
      if (process.env.NGINX_PROGRAM) await cluster.#startProxies(process.env.NGINX_PROGRAM);
      await body(cluster);
    } finally {
      for (const { nginx } of cluster.#proxies) nginx.kill();
      cluster.#up.kill();
      await exited;
      rmSync(cluster.#dir, { recursive: true });
    }
  }

  async #startProxies(program: string): Promise<void> {
    const documented = readFileSync("../../deploy/nginx.conf", "utf8");
    for (const [index, gateway] of this.#manifest.gateways.entries()) {
      const address = `127.0.0.1:${Number(process.env.PORT) + 90 + index}`;
      const servers = documented
        .replace("gateway-0:7400", new URL(gateway).host)
        .replace(/server gateway-1:.*/, "")
        .replace("8080", address);
      const folder = mkdtempSync(join(this.#dir, "nginx-"));
      const file = join(folder, "nginx.conf");
      copyFileSync("../../testing/nginx.conf", file);
      writeFileSync(join(folder, "servers.conf"), servers);
      const nginx = spawn(program, ["-p", folder, "-c", file], { stdio: "inherit" });
      this.#proxies.push({ url: `http://${address}`, nginx });
      while (!existsSync(join(folder, "nginx.pid"))) {
        if (nginx.exitCode !== null) throw new Error("nginx did not start");
        await setTimeout(20);
      }
    }
  }

  get #manifest(): Manifest {
    return JSON.parse(readFileSync(join(this.#dir, "cluster.json"), "utf8"));
  }

  get gateways(): string[] {
    return process.env.NGINX_PROGRAM
      ? this.#proxies.map(({ url }) => url)
      : this.#manifest.gateways;
  }

  signalGateway(index: number, signal: NodeJS.Signals): void {
    const gateway = this.#manifest.processes.filter(({ role }) => role === "gateway")[index];
    if (!gateway) throw new Error(`there is no gateway ${index}`);
    process.kill(gateway.pid, signal);
  }
}
