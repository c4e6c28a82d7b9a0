"""Times the sale with one variant in each run, and relates each 50 ms to what the disk and the store did."""
from lib import *
import statistics as st
L = os.path.abspath("../candidate/target/release/larkspur")
with open("../runs", "a") as f: n = f.tell(); f.write(".")
env = [{}, {"EW_PAUSE": "3000"}, {"EW_PAUSE": "15", "EW_STEP": "262144"}][n % 3]
with cluster(L, env=env) as d:
    rows = []
    def sample(secs):
        def go(start):
            tasks = [t for p in procs(d, "worker") for t in glob.glob(f"/proc/{p['pid']}/task/*")]
            named = lambda n: [t + "/schedstat" for t in tasks if os.path.exists(t) and open(t + "/comm").read().startswith(n)]
            store, heap = named("store"), named("heap"); seen = {}
            def ns(fs):
                for f in fs:
                    with contextlib.suppress(OSError): seen[f] = int(open(f).read().split()[0])
                return sum(seen.get(f, 0) for f in fs) / 1e6
            rows.clear()
            while time.time() < start + secs:
                f = [int(x) for x in open("/sys/block/vda/stat").read().split()]
                rows.append((time.time(), f[6] / 2048, f[13] / 2048, f[14], ns(store), ns(heap))); time.sleep(.01)
        return go
    def during(r, at, length):
        a = r["started_at_unix_ms"] / 1e3 + at; w = [x for x in rows if a - .005 <= x[0] <= a + length + .015]
        return [y - x for x, y in zip(w[0][1:], w[-1][1:])] if w else [0] * 5
    time.sleep(2)
    r = load(L, d, "sale", "250k", 24, sample(24), timeline="50ms"); show(str(env), r, "b")
    t = [(i["p99_ms"], i["at_s"], *during(r, i["at_s"], .05)) for i in r["timeline"]]
    groups = collections.defaultdict(list); usual = st.median(x[2] for x in t)
    for x in t: groups["W" * (x[2] > usual + 2) + "D" * (x[3] > .2) + "S" * (x[5] > 10) + "H" * (x[6] > 10)].append(x[0])
    print(f"MB {usual:.1f} disc {sum(x[3] for x in t):.0f}", *(f"{k or '-'}:{len(v)},{st.median(v):.0f},{sum(y > 22 for y in v)}" for k, v in sorted(groups.items())))
    print("p99@t W D Dms S H:", *(f"{x[0]:.0f}@{x[1]:.2f} " + ",".join(f"{y:.0f}" for y in x[2:]) + ";" for x in sorted(sorted(t)[-16:], key=lambda x: x[1])))
    r = load(L, d, "all-buy", "1M", 4, sample(4), ["--defer-refused"] * (n % 2), timeline="250ms"); show(f"1M defer {n % 2}", r, "c")
    print(*(f"{i['commits_received'] // 250}:" + ",".join(f"{y:.0f}" for y in during(r, i["at_s"], .25)) for i in r["timeline"]))
    lines = [l for f in glob.glob(d + "/**/*.log", recursive=True) if "ceph" not in f and "store" not in f and os.path.getsize(f) < 3e6 for l in open(f, errors="ignore") if "WARN" in l or "evict" in l or "reliev" in l or " late" in l]
    print(collections.Counter(re.sub(r"\d+", "", l[28:])[:70] for l in lines).most_common(4))
    for p in procs(d, "log"): os.kill(p["pid"], 9)
