// A real Larkspur cluster with two gateways. `cargo xtask typescript` sets LARKSPUR and PORT.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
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
      await body(cluster);
    } finally {
      cluster.#up.kill();
      await exited;
      rmSync(cluster.#dir, { recursive: true });
    }
  }

  get #manifest(): Manifest {
    return JSON.parse(readFileSync(join(this.#dir, "cluster.json"), "utf8"));
  }

  get gateways(): string[] {
    return this.#manifest.gateways;
  }

  signalGateway(index: number, signal: NodeJS.Signals): void {
    const gateway = this.#manifest.processes.filter(({ role }) => role === "gateway")[index];
    if (!gateway) throw new Error(`there is no gateway ${index}`);
    process.kill(gateway.pid, signal);
  }
}
