"""Compares rules for an epoch's size, which EW_RULE chooses. Usage: sizes.py PROGRAMS [SCALE]"""
import json, os, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
sys.path.insert(0, "examples/shop")
import local
BIN = Path(sys.argv[1]).resolve()
SCALE = float(sys.argv[2]) if sys.argv[2:] else 1.0
FULL, PORT = SCALE == 1.0, int(os.environ.get("PORT", 7400))
def scaled(n): return max(1, int(n * SCALE))
def cores(first, count): return f"{first}-{first + count - 1}" if FULL else os.environ["CORES"]
def script(folder, text):
    path = Path(folder) / "program"
    path.write_text("#!/bin/bash\n" + text); path.chmod(0o755); time.sleep(0.2)
    return path
def attempt(job):
    with tempfile.TemporaryDirectory() as folder:
        try: print(job[0](folder, *job[1:]), flush=True)
        except Exception as error: print(job[1:], repr(error)[-90:], flush=True)
def tpcc(folder, rule, warehouses, workers, calm, rate, where):
    program = script(folder, f'EW_RULE={rule} exec taskset -c {where} {BIN}/tpcc "$@"')
    with local.cluster(Path(folder) / "d", f"--workers={scaled(workers)}", f"--port={PORT + 400 + 200 * ['old', 'new', 'max'].index(rule)}", program=program):
        base = f"taskset -c {where} {BIN}/tpcc-bench --dir {folder}/d --warehouses {scaled(warehouses)} --items 10000 --customers 300"
        subprocess.run(f"{base} populate".split(), check=True, timeout=60)
        out = subprocess.run(f"{base} run {scaled(calm)}:3s {scaled(rate)}:6s".split(), capture_output=True, timeout=40)
    r = json.loads(out.stdout)
    refused = "/".join(str(100 * it["refused"] // it["offered"]) for it in r["functions"].values())
    return f"tpcc{warehouses} {rule} {sum(r['commits_received'][6:9]) // 3} p99 {r['timeline'][3]['p99_ms']:.0f} {max(it['p99_ms'] for it in r['timeline'][6:9]):.0f} ref {refused} no {r['functions']['new_order']['committed']}"
def shop(folder, rule, rate):
    os.environ["EW_RULE"] = rule
    with local.cluster(Path(folder) / "d", f"--workers={scaled(20)}", f"--port={PORT + 1200}"):
        r = local.load(BIN / "epochwright-load", Path(folder) / "d", Path(folder) / "h", f"--rate={scaled(rate)}", "--duration=4s")
    seconds = r.get("timeline") or r.get("seconds")
    return f"shop {rate} {rule} {r['all']['p99_ms']:.0f}: " + " ".join(f"{it.get('latency', it)['p99_ms']:.0f}" for it in seconds[:4])
def bench(folder, rule, load, workers, where, gateways, generator, port):
    program = script(folder, f'c={where}; [ $1 = gateway ] && c={gateways}; [ $1 = bench ] && c={generator}\nEW_RULE={rule} exec taskset -c $c {BIN}/larkspur "$@"')
    out = subprocess.check_output([sys.executable, "xtask/gateway_cost.py", program, load, f"--workers={workers}", f"--port={PORT + port}"], text=True).strip().split(" | ")
    return f"{load[:13]} {rule} {gateways} {generator} {out[1]} {out[2].split()[3]} {out[4]}"
def together(jobs):
    with ThreadPoolExecutor(4) as pool: list(pool.map(attempt, jobs))
together([(tpcc, rule, 1, 4, 3000, 20000, cores(10 * n, 10)) for n, rule in enumerate(["old", "new", "max"])])
together([(bench, rule, f"transfer:{scaled(500)}k --zipf 0.99 --tight-funds --fans 10k", 4, *[cores(10 * n, 10)] * 3, 50 * n) for n, rule in enumerate(["old", "new", "max"])])
for rate in [230, 700] * FULL:
    load = f"sale:{rate}k"
    together([(bench, "new", load, 3, "0-7", "0-7", "0-7", 200), (bench, "new", load, 3, "8-15", "8-15", "16-19", 250), (bench, "new", load, 3, "20-25", "26-27", "28-31", 300)])
for rule in ["old", "new"][not FULL:]:
    attempt((tpcc, rule, 100, 20, 15000, 120000, cores(0, 32)))
    attempt((shop, rule, 50000))
for rule in ["old", "new"] * FULL: attempt((shop, rule, 20000))
