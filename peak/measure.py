"""measure.py LABEL PROFILE BENCH-ARGUMENTS: one load, with each thread's CPU time for a call, and a profile."""
import collections, glob, json, os, re, subprocess as sp, sys, time
D, label, profile = os.environ["D"], sys.argv[1], sys.argv[2] == "1"
rate = int(sys.argv[sys.argv.index("--rate") + 1][:-1]) * 1000
err = open(D + "/err", "w")
bench = sp.Popen(["timeout", "40", os.environ["B"], "bench", *sys.argv[3:], "--gateways", os.environ["G"], "--closing-reads", "1k", "--timeline", "1s", "--start-on-input"], stdin=sp.PIPE, stdout=sp.PIPE, stderr=err)
while "Ready" not in open(D + "/err").read() and bench.poll() is None: time.sleep(0.1)
time.sleep(2); bench.stdin.close(); time.sleep(1.5)
pids = {int(open(f).read()): re.sub(r"\d", "", os.path.basename(f)[:-4]) for f in glob.glob(D + "/*.pid")}
def cpu():
    c = collections.Counter()
    for pid, kind in pids.items():
        for t in glob.glob(f"/proc/{pid}/task/*"):
            try: c[kind + ":" + open(t + "/comm").read().strip()[:8]] += int(open(t + "/schedstat").read().split()[0])
            except OSError: pass
    c["all"] = sum(map(int, [open("/proc/stat").readline().split()[i] for i in (1, 2, 3, 6, 7)])) * 10**7
    return c
def sockets():
    text = sp.run("ss -tinpH", shell=True, capture_output=True, text=True).stdout.replace("\n\t", " ")
    found = re.findall(r"^\S+ +\d+ +\d+ +(\S+) +(\S+) .*?pid=(\d+).*?bytes_acked:(\d+)", text, re.M)
    return {(here, there): (pids.get(int(pid), "client"), int(sent)) for here, there, pid, sent in found}
s0, a = sockets(), cpu(); time.sleep(3); b, s1 = cpu(), sockets()
sent = collections.Counter()
for (here, there), (kind, n) in s1.items():
    sent[kind + ">" + s1.get((there, here), "?")[0]] += (n - s0.get((here, there), (0, 0))[1]) / 3e6
per = {k: (b[k] - a[k]) / 3000 / rate for k in b}
if profile: sp.run(f"perf record -q -g -F 500 -e cpu-clock -p {','.join(map(str, pids))} -o /tmp/{label}.perf sleep 2", shell=True)
print(label, "workers=%.1f" % sum(v for k, v in per.items() if k[:2] == "w:"), *["%s=%.1f" % kv for kv in sorted(per.items()) if kv[1] > 0.15], "MB/s:", *["%s=%.0f" % kv for kv in sorted(sent.items()) if kv[1] > 1], flush=True)
out = bench.stdout.read()
try:
    j = json.loads(out); c = j["committed"]
    print(" p50/p99 %.1f/%.0f" % (c["p50_ms"], c["p99_ms"]), "refused", j["refused"], str(j["check"])[:16], "commits", [x["commits_received"] // 1000 for x in j["timeline"]][:6], *["%s=%.0f" % (x["name"][:9], x["mean_ms"]) for x in j["breakdown"]["stages"] if x["name"] in ("input_append", "cut_append")], j["breakdown"]["epochs"]["by_steps"])
except Exception as e: print(repr(e), open(D + "/err").read()[-120:])
