import collections, contextlib, glob, json, os, re, shutil, signal, subprocess as sp, sys, tempfile, threading, time
TINY = "TINY" in os.environ
T0 = time.time()
def procs(d, role=None): return [p for p in json.load(open(d + "/cluster.json"))["processes"] if role in (None, p["role"])]
def stat(path):
    name, rest = open(path).read().split("(", 1)[1].rsplit(")", 1); f = rest.split()
    return name, (int(f[11]) + int(f[12])) / 100
def cpu(d, bench):
    c = collections.Counter()
    for p in procs(d) + [{"role": "bench", "pid": bench}]:
        with contextlib.suppress(OSError): c[p["role"]] += stat(f"/proc/{p['pid']}/stat")[1]
        if p["role"] == "worker":
            for t in glob.glob(f"/proc/{p['pid']}/task/*/stat"):
                with contextlib.suppress(OSError, IndexError): n, s = stat(t); c["." + re.sub(r"[-\d]+$", "", n)[:8]] += s
    return c
@contextlib.contextmanager
def cluster(L, extra=(), env={}, workers=12):
    root = tempfile.mkdtemp(); d = root + "/c"; log = open(root + "/up.log", "w")
    args = ["--workers", "5", "--store-gib", "4"] if TINY else ["--workers", str(workers)]
    up = sp.Popen([L, "up", "--dir", d, "--replicated", "--port", os.environ.get("PORT", "3000"), *args, *extra], stdin=sp.DEVNULL, stdout=log, stderr=log, env={**os.environ, **env})
    try:
        end = time.time() + 300
        while not os.path.exists(d + "/cluster.json"):
            assert up.poll() is None and time.time() < end, open(root + "/up.log").read()[-900:]
            time.sleep(.1)
        yield d
    finally:
        up.terminate(); up.wait(90); shutil.rmtree(root, ignore_errors=True)
def load(L, d, kind, rate, secs, fault=None, extra=(), timeline="1s", margin=0):
    """The report, with the cores of each role and thread."""
    if TINY: rate = re.sub(r"\d+[kM]", "200", rate)
    at = int(time.time()) + margin  # The first version cannot wait for a signal.
    words = ["--waves" if ":" in rate else "--rate", rate, "--duration", f"{secs}s", "--closing-reads", "20k", "--timeline", timeline, *(["--start-at", str(at)] if margin else ["--start-on-input"])]
    b = sp.Popen([L, "bench", kind, "--dir", d, *words, *extra], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    limit = threading.Timer(secs + margin + 90, b.kill); limit.daemon = True; limit.start()
    err = []
    for line in () if margin else b.stderr:
        err.append(line)
        if line.startswith("Ready."): break
    t = threading.Thread(target=lambda: err.append(b.stderr.read())); t.start()
    b.stdin.close(); time.sleep(max(.05, at - time.time())); start = time.time(); c = cpu(d, b.pid)
    if fault: fault(start)
    time.sleep(max(0, start + secs - time.time()))
    cores = {k: (v - c[k]) / secs for k, v in cpu(d, b.pid).items()}
    out = b.stdout.read(); b.wait(); t.join()
    try: r = json.loads(out)
    except ValueError: raise RuntimeError("".join(err)[-300:])
    if b.returncode or not r["check"]["passed"]: print("CHECK FAILED", str(r["check"])[:400])
    return r | {"cores": cores, "start": start}
def show(name, r, more=""):
    k = r["committed"]
    s = f"[{time.time()-T0:.0f}] {name} p50 {k['p50_ms']:.1f} p99 {k['p99_ms']:.1f} gap {k['longest_gap_ms']} {k['per_second']/1e3:.0f}k/s ref {r['refused']}"
    if "c" in more: s += " | " + " ".join(f"{n[:7]} {v:.2f}" for n, v in r["cores"].items() if v > .08 and ("t" in more or n[0] != "."))
    if "s" in more: s += " | " + " ".join(f"{i['p99_ms']:.0f}" for i in r["timeline"])
    if "b" in more and "breakdown" in r: s += f" | lag {r['lag']['p99_ms']:.0f} " + " ".join(f"{x['name'].replace('step_','s')} {x['mean_ms']:.1f}/{x['slowest_calls_ms']:.0f}" for x in r["breakdown"]["stages"] if x["slowest_calls_ms"] > 1)
    print(s, flush=True)
