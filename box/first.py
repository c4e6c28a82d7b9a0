from lib import *
L = os.path.abspath("target/release/larkspur"); F = ["--fans", "300k", "--defer-refused"]
def parts(r): return " ".join(f"{i['p50_ms']:.0f}/{i['p99_ms']:.0f}/r{i['refused']}/c{i['commits_received']}" for i in r["timeline"][:4]) + f" late {r['started_at_unix_ms'] / 1e3 - r['start']:.1f}"
with cluster(L) as d:
    def fault(start):
        c = cpu(d, 0); time.sleep(4); e = cpu(d, 0); print("us", *(f"{k} {e[k] - c[k]:.1f}" for k in ["worker", "gateway", "log"]))
        pid = procs(d, "worker")[1]["pid"]; time.sleep(.5); os.kill(pid, signal.SIGSTOP); time.sleep(3); os.kill(pid, signal.SIGCONT)
    if "install" not in sys.argv:
        r = load(L, d, "sale", "250k", 8, fault, F, "4s", 11); show("sale " + parts(r), r)
        r = load(L, d, "all-buy", "300k:2s,1M:2s", 4, None, F, "2s", 9); show("buy " + parts(r), r)
