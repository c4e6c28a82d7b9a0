"""final.py VERSION FOLDER: one round of the table of old against new."""
from lib import *
V = sys.argv[1]; HERE = os.path.dirname(os.path.abspath(__file__)); L = os.path.abspath(sys.argv[2] + "/target/release/larkspur"); first = V == "first"
env = {"LD_PRELOAD": HERE + "/slow.so"} if V == "new" else {}
env["EPOCHWRIGHT_TOOLS"] = os.path.abspath(sys.argv[2] + "/.tools")
def until(t): time.sleep(max(0, t - time.time()))
def freeze(pid, a, b): until(a); os.kill(pid, signal.SIGSTOP); until(b); os.kill(pid, signal.SIGCONT)
def parts(r): return " ".join(f"{i['p50_ms']:.1f}/{i['p99_ms']:.1f}/r{i['refused']}" for i in r["timeline"][:4]) + f" late {r['started_at_unix_ms'] / 1e3 - r['start']:.1f}"
F = ["--fans", "1M"]
def light(): show("200", load(L, d, "sale", "200", 4, extra=["--seats", "2k"], margin=3 * first), "c")
def transfer(): show("transfer", load(L, d, "transfer", "250k", 4, extra=["--zipf", "0.99", "--tight-funds"]), "s")
def minute():
    def fault(start):
        until(start + 3); c = cpu(d, 0); until(start + 30); e = cpu(d, 0)
        print("us", *(f"{k} {(e[k] - c[k]) / 27 * 4:.1f}" for k in ["worker", "gateway", "log"]), end=" ")
        freeze(procs(d, "worker")[1]["pid"], start + 33, start + 43)
    r = load(L, d, "sale", "250k", 60, fault, timeline="30s", margin=25 * first); show("minute " + parts(r), r)
def slow():
    def fault(start):
        pid = procs(d, "worker")[4]["pid"]; until(start + 5)
        with contextlib.suppress(ProcessLookupError):
            while (t := time.time()) < start + 12: freeze(pid, t, t + .012); until(t + .018)
    r = load(L, d, "sale", "250k", 12, fault, F + ["--defer-refused"], "4s", 7 * first); show("slow " + parts(r), r)
def log():
    times = [1, 3, 5, 7, 8.5, 10]
    def fault(start):
        pids = [p["pid"] for p in procs(d, "log")]
        for at, pid in zip(times, pids): freeze(pid, start + at, start + at + 1)
        for at, pid in zip(times[3:], pids):
            until(start + at); open(flag := f"/dev/shm/slow-{pid}", "w").close(); until(start + at + 1); os.remove(flag)
    r = load(L, d, "sale", "250k", 12, fault, F, "10ms"); s = "".join(" " if i["commits_received"] else "x" for i in r["timeline"])
    show(f"log {[10 * max(map(len, s[int(at * 100) - 20:int(at * 100) + 130].split(' '))) for at in times]}", r)
def ladder():
    rates = {"new": [400, 500, 600], "old": [300, 400, 500], "first": [200, 300, 400]}[V]
    r = load(L, d, "all-buy", ",".join(f"{x}k:3s" for x in rates + [1000]), 12, None, F + ["--defer-refused"], "3s", 7 * first)
    show(f"ladder {rates} {parts(r)} {[i['commits_received'] // 3000 for i in r['timeline'][:4]]}", r)
try:
    with cluster(L, env=env) as d:
        time.sleep(2); print(V)
        for part in [] if "install" in sys.argv else [light, minute] + [transfer] * (not first) + [slow] + [log] * (V == "new") + [ladder]:
            try: part() if time.time() - T0 < 185 else print("no time for", part.__name__)
            except Exception as e: print(part.__name__, "FAILED", repr(e)[-250:], flush=True)
except Exception as e: print("FAILED", repr(e)[-500:])
