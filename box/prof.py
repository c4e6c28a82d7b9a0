"""Times the sale, and divides the workers' CPU time. Each run prints another division."""
from lib import *
L = os.path.abspath("../candidate/target/release/larkspur")
with open("../runs", "a") as f: n = f.tell(); f.write(".")
def short(s):
    s = re.sub(r"::h[0-9a-f]{16}|\.llvm\.\d+|::_?\{\{closure\}\}|::_?\$u7b\$.*|\(inlined\)", "", s).replace("$LT$", "<").replace("$GT$", ">").replace("$u20$", " ").replace("..", "::")
    s = re.sub(r" as [^ ]*>", ">", s); w = [x for x in re.findall(r"\w+", s) if len(x) > 1]
    return (w[-2][:9] + "." if len(w) > 1 else "") + w[-1][:20] if w else "?"
def divide(path, view):
    out = sp.run(["perf", "script", "-i", path, "-F", "comm,ip,sym"], capture_output=True, text=True).stdout
    own, tree, total = collections.Counter(), collections.Counter(), 0
    for s in out.split("\n\n"):
        l = s.strip().split("\n")
        if not l[0].startswith("engine") or len(l) < 2: continue
        fr = [x.split(None, 1) for x in l[1:]]; total += 1
        st = [short(x[-1]) for x in fr if not x[0].startswith("ffff")]
        if fr[0][0].startswith("ffff"): st = ["K" + next((x[-1][10:] for x in fr if x[-1].startswith("__x64_sys_")), "")] + st[1:]
        own[st[0] if st[0] != "?" and "mem" not in st[0][:6] or len(st) < 2 else st[0][:8] + "<" + st[1]] += 1
        st = [x for x in reversed(st) if x != "?"]
        for i in range(len(st)): tree[tuple(st[:i + 1])] += 1
    if view == "own": return " ".join(f"{k} {v/total*100:.1f}" for k, v in own.most_common(90))[:1650]
    def draw(p, least):
        ks = sorted((k for k in big if k[:-1] == p and tree[k] >= least * total), key=lambda k: -tree[k])
        if len(ks) == 1 and tree[ks[0]] > .9 * total: return draw(ks[0], least)
        return "(" + " ".join(f"{k[-1]} {tree[k]/total*100:.0f}{draw(k, least)}" for k in ks) + ")" if ks else ""
    big = [k for k in tree if tree[k] > .005 * total]; least = .005
    while len(t := draw((), least)) > 1650: least *= 1.1
    return t
rate, view, env = [("200", "tree", {}), ("200", "own", {}), ("250k", "tree", {}), ("250k", "own", {"EPOCHWRIGHT_COMPACTION_RATE": "0"}), ("250k", "", {"EPOCHWRIGHT_CHECKPOINT_GAP": "60s"}), ("250k", "", {"EPOCHWRIGHT_SPIN": "2ms"})][n % 6]
with cluster(L, env=env) as d:
    def perf(start):
        time.sleep(3)
        sp.run(["perf", "record", "-q", "-g", "-e", "cpu-clock", "-F", "5000" if rate == "200" else "1500", "-o", d + "/perf", "-p", ",".join(str(p["pid"]) for p in procs(d, "worker")), "sleep", "4"])
    time.sleep(2)
    r = load(L, d, "sale", rate, 8, perf if view else None, ["--seats", "2k"] if rate == "200" else [], timeline="500ms" if view else "100ms")
    show(f"{rate} {list(env)}", r, "s" if view else "sctb")
    if view: print(divide(d + "/perf", view))
    elif "EPOCHWRIGHT_SPIN" in env:
        r = load(L, d, "all-buy", "1M", 4, timeline="200ms"); show("1M", r, "cb"); print([i["commits_received"] // 200 for i in r["timeline"]])
