"""One round of each named measurement."""
from lib import *
import urllib.request
from pathlib import Path
R = Path(__file__).resolve().parents[1]; B = R / "target/release"; L = str(B / "larkspur"); LOAD = B / "epochwright-load"
os.chdir(R); os.environ["PYTHONPATH"] = str(R / "python"); sys.path.insert(0, "examples/shop"); import local
def out(*a, timeout=150):
    r = sp.run(list(map(str, a)), capture_output=True, text=True, timeout=timeout)
    if r.returncode: raise RuntimeError(r.stdout[-200:] + r.stderr[-200:])
    return r.stdout
def compare(system, *rates):
    o = out(sys.executable, "examples/shop/compare.py", "--systems", system, "--rates", *rates, "--seconds", 6, "--rounds", 1, "--p99-ms", 3000, "--up", "--workers 20", "--load", LOAD, "--only-answers")
    print(*(" ".join(l.split()) + ";" for l in o.splitlines()[1:]))
def shop(): compare("epochwright", 20000, 30000)
def postgres(): compare("postgres", 10000, 15000, 20000)
def refunds():
    o = out(sys.executable, "examples/shop/refunds.py", "--seconds", 11, "--load", LOAD); print(o.split("\n")[0], o.split("so:")[1].strip())
def tpcc_on(workers, size, rates):
    with tempfile.TemporaryDirectory() as d, local.cluster(Path(d), "--workers", str(workers), program=B / "tpcc"):
        T = [B / "tpcc-bench", "--dir", d, *size.split()]; out(*T, "populate")
        for rate in rates:
            r = json.loads(out(*T, "run", f"{rate}:4s"))["total"]; print(f"tpcc{workers} {rate} p50 {r['p50_ms']:.0f} p99 {r['p99_ms']:.0f} ref {r['refused']}+{r['failed']};", end=" ")
            if r["refused"]: break
        out(*T, "check"); print("checked")
def tpcc(): tpcc_on(20, "--warehouses 100 --items 10000 --customers 300", [20000, 30000, 40000, 50000])
def tpcc1(): tpcc_on(4, "--warehouses 1", [5000, 7500, 10000, 12500])
def python():
    with tempfile.TemporaryDirectory() as root:
        d = root + "/c"; os.mkdir(root + "/a"); local.SHOP[-1] = root + "/a/app.py"
        Path(local.SHOP[-1]).write_text((R / "python/examples/larkspur.py").read_text() + "\n\nclass Slow(Entity):\n    n: int = 0\n\n    def work(self) -> None:\n        self.n = sum(i * i % 7 for i in range(2_000_000))\n")
        with local.cluster(Path(d), "--workers", "20", "--gateways", "4") as gateways:
            show("py", load(L, d, "sale", "250k", 8))
            def slow(start):
                t = time.time(); sum(i * i % 7 for i in range(2_000_000)); took = [time.time() - t]
                for i in range(1, 5):
                    time.sleep(max(0, start + i - time.time())); t = time.time()
                    r = urllib.request.Request(f"{gateways[0]}/v1/call/slow/{i}/work", b"{}", {"Idempotency-Key": f"slow{i}", "Content-Type": "application/json"})
                    assert json.load(urllib.request.urlopen(r))["outcome"] == "committed"; took.append(time.time() - t)
                print([round(x * 1e3) for x in took], end=" ")
            show("py100", load(L, d, "sale", "100k", 4)); show("py100+slow", load(L, d, "sale", "100k", 5, slow), "s")
def steps():
    with cluster(L, ["--step-delay", "5ms"], {"LD_PRELOAD": str(R / "box/slow.so"), "SLOW_ALL": "1"}) as d:
        time.sleep(2); show("steps", load(L, d, "sale", "250k", 10), "b"); show("best", load(L, d, "best-available", "30k", 5))
def others():
    with cluster(L) as d:
        time.sleep(2); F = ["--fans", "1M"]
        show("floor", load(L, d, "floor", "100k", 4, extra=F)); show("best", load(L, d, "best-available", "30k", 4, extra=F))
        show("mixed", load(L, d, "mixed", "20k", 4))
        r = load(L, d, "sale", "100k", 4, extra=["--read-rate", "500k"]); show(f"reads {r['reads']['p50_ms']} {r['reads']['p99_ms']} {r['reads_retried']}", r)
        show("sale", load(L, d, "sale", "250k", 4, extra=F))
        def bulk(start): show("reports", load(L, d, "reports", "2", 4))
        show("sale+bulk", load(L, d, "sale", "250k", 5, bulk, F), "s")
        r = load(L, d, "lapse", "100k", 4, extra=["--hold-seconds", "5"]); show(f"timers {r['check']['holds']['lapsed']} {r['check']['holds']['lateness_p99_ms']}", r)
def cost(env={}):
    L = os.environ["HERE"] + "/target/release/larkspur"
    with cluster(L, env=env) as d:
        time.sleep(2); show(f"200 {env}", load(L, d, "sale", "200", 4, extra=["--seats", "2k"]), "ct"); show("250k", load(L, d, "sale", "250k", 8, extra=["--fans", "300k"]), "ct")
def hub(): cost({"EW_HUB": "1"})
def stolen(): return int(open("/proc/stat").readline().split()[8]) / 100
for name in sys.argv[1:]:
    before = stolen()
    try: globals()[name]()
    except Exception as e: print(name, "FAILED", repr(e)[-350:])
    print(f"<{name} {time.time() - T0:.0f} stolen {stolen() - before:.0f}>", flush=True)
