"""Times the sale on Epochwright and on PostgreSQL, in turns, each time on a new database.

In a round, each system gets the rates in rising order, until its p99 passes the limit.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

import local

#: Commits are durable, as by default. Checkpoints are put off until after the run.
POSTGRES_SETTINGS = {
    "listen_addresses": "''",
    "max_connections": "1000",
    "shared_buffers": "8GB",
    "wal_buffers": "256MB",
    "max_wal_size": "32GB",
    "checkpoint_timeout": "1h",
    "plan_cache_mode": "force_generic_plan",
    "jit": "off",
}


class Timing(NamedTuple):
    calls: int
    p50_ms: float
    p99_ms: float


def time_epochwright(options: argparse.Namespace, folder: Path, rate: int) -> Timing:
    data, history = folder / "data", folder / "history.ndjson"
    with local.cluster(data, *options.up.split()) as gateways:
        pace = [f"--rate={rate}", f"--duration={options.seconds}s"]
        latency = local.load(options.load, data, history, *pace)["all"]
        check = [sys.executable, str(local.HERE / "check.py"), str(history)]
        check += ["--only-answers"] if options.only_answers else ["--gateways", ",".join(gateways)]
        subprocess.run(check, check=True, stdout=subprocess.DEVNULL)
    return Timing(latency["count"], latency["p50_ms"], latency["p99_ms"])


def time_postgres(options: argparse.Namespace, folder: Path, rate: int) -> Timing:
    # The server refuses to run as root.
    user = "postgres" if os.geteuid() == 0 else None
    shutil.copytree(local.HERE / "postgres", folder, dirs_exist_ok=True)
    if user:
        shutil.chown(folder, user)
    programs = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    environment = os.environ | {"PGHOST": str(folder), "PGDATA": "data", "PGDATABASE": "postgres"}

    def run(program: str, *words: str) -> str:
        command = [f"{programs}/{program}", *words]
        return subprocess.check_output(command, cwd=folder, env=environment, user=user, text=True)

    run("initdb", "--auth=trust", "--no-locale", "--no-sync")
    settings = " ".join(f"-c {name}={value}" for name, value in POSTGRES_SETTINGS.items())
    run("pg_ctl", "start", "--log=server.txt", f"--options={settings} -k {folder}")
    try:
        run("psql", "--set=ON_ERROR_STOP=1", "--file=shop.sql")
        clients = [f"--client={options.connections}", "--jobs=8", "--protocol=prepared"]
        pace = [f"--rate={rate}", f"--time={options.seconds}"]
        run("pgbench", "--no-vacuum", "--log", "--file=sale.pgbench", *clients, *pace)
        if run("psql", "--tuples-only", "--command=TABLE is_consistent").strip() != "t":
            sys.exit("FAILED: PostgreSQL's tables disagree")
    finally:
        run("pg_ctl", "stop", "--mode=immediate")
    # With a rate, pgbench too measures each latency from the time at which the call was due.
    lines = [line for log in folder.glob("pgbench_log.*") for line in log.read_text().splitlines()]
    percentiles = statistics.quantiles((int(line.split()[2]) / 1e3 for line in lines), n=100)
    return Timing(len(lines), percentiles[49], percentiles[98])


def main() -> None:
    systems = {"epochwright": time_epochwright, "postgres": time_postgres}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="+", default=range(10_000, 100_001, 10_000))
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--p99-ms", type=float, default=100, help="the limit")
    parser.add_argument("--systems", nargs="+", choices=systems, default=list(systems))
    parser.add_argument("--up", default="--workers 16 --gateways 3", help="options for `up`")
    parser.add_argument("--connections", type=int, default=64, help="PostgreSQL's")
    parser.add_argument("--load", type=Path, default="epochwright-load", help="the program")
    parser.add_argument("--only-answers", action="store_true", help="skip the state and events")
    options = parser.parse_args()

    print("system         offered  answered    p50 ms    p99 ms")
    for system in options.systems * options.rounds:
        for rate in sorted(options.rates):
            with tempfile.TemporaryDirectory() as folder:
                calls, p50, p99 = systems[system](options, Path(folder), rate)
            print(f"{system:12}{rate:10}{calls:10}{p50:10.1f}{p99:10.1f}", flush=True)
            if p99 > options.p99_ms:
                break


if __name__ == "__main__":
    main()
