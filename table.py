import json, os, shutil, signal, subprocess as sp, sys, tempfile, threading, time
L = os.path.abspath(os.environ.get("BIN", "target/release/larkspur"))
TINY = "tiny" in sys.argv
T0 = time.time()
def procs(d): return json.load(open(d + "/cluster.json"))["processes"]
def workers(d): return [p["pid"] for p in procs(d) if p["role"] == "worker"]
def cpu(pids):
    total = 0
    for p in pids:
        f = open(f"/proc/{p}/stat").read().rsplit(")", 1)[1].split()
        total += int(f[11]) + int(f[12])
    return total / 100
def cluster(body, extra=(), env={}):
    root = tempfile.mkdtemp(); d = root + "/c"; log = open(root + "/up.log", "w")
    args = ["--workers", "5", "--store-gib", "4"] if TINY else ["--workers", "12"]
    up = sp.Popen([L, "up", "--dir", d, "--replicated", "--port", "3000", *args, *extra], stdin=sp.DEVNULL, stdout=log, stderr=log, env={**os.environ, **env})
    try:
        end = time.time() + 300
        while not os.path.exists(d + "/cluster.json"):
            assert up.poll() is None and time.time() < end, open(root + "/up.log").read()[-900:]
            time.sleep(.1)
        body(d)
    finally:
        up.terminate(); up.wait(90); shutil.rmtree(root, ignore_errors=True)
def load(d, name, kind, rate, secs, faults=(), extra=()):
    if TINY: rate = "200"
    b = sp.Popen([L, "bench", kind, "--dir", d, "--rate", rate, "--duration", f"{secs}s", "--closing-reads", "20k", "--start-on-input", *extra], stdin=sp.PIPE, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    err = []
    for line in b.stderr:
        err.append(line)
        if line.startswith("Ready."): break
    t = threading.Thread(target=lambda: err.append(b.stderr.read())); t.start()
    w = workers(d); measure = not faults and kind == "sale"
    c = cpu(w) if measure else 0
    b.stdin.close(); start = time.time(); done = []
    for at, i, sig in faults:
        time.sleep(max(0, start + HEAD + at - time.time())); os.kill(w[i], sig); done.append(time.time())
    if measure:
        time.sleep(HEAD); c = cpu(w)
    time.sleep(max(0, start + HEAD + secs - time.time()))
    cores = f"cores {(cpu(w) - c) / secs:.2f}" if measure else ""
    for at, i, sig in faults:
        if sig == signal.SIGSTOP: time.sleep(.5); os.kill(w[i], signal.SIGCONT)
    out = b.stdout.read(); b.wait(); t.join()
    try: r = json.loads(out)
    except ValueError: print(name, "FAILED", "".join(err)[-300:], flush=True); return
    k = r["committed"]; at = [round(x - r["started_at_unix_ms"] / 1e3, 1) for x in done]
    print(f"[{time.time()-T0:.0f}] {name} p50 {k['p50_ms']} p99 {k['p99_ms']} gap {k['longest_gap_ms']} n {k['count']} /s {k['per_second']} refused {r['refused']}/{r['offered']} lost {r['lost']} lag {r['lag']['p99_ms']}", cores, at or "", "rc", b.returncode, "passed" if r["check"]["passed"] else str(r["check"])[:400], flush=True)
def main(d):
    time.sleep(3)
    load(d, "200", "sale", "200", 4, extra=["--seats", "2k"])
    load(d, "250k", "sale", "250k", 8)
    load(d, "freeze", "sale", "250k", 6, [(2, 1, signal.SIGSTOP)])
    time.sleep(3)
    load(d, "all-buy", "all-buy", "1M", 4)
    if TINY: sp.run([L, "status", "--dir", d])
    load(d, "kills", "sale", "250k", 12, [(1, 2, 9), (4, 3, 9), (7, 4, 9)])
def slow(d):
    time.sleep(3)
    load(d, "slow", "sale", "250k", 6)
HEAD = .05
if "install" in sys.argv:
    cluster(lambda d: None)
else:
    try: cluster(main)
    except Exception as e: print("FAILED", repr(e)[-400:], flush=True)
    cluster(slow, ["--step-delay", "5ms"], {"LD_PRELOAD": os.path.dirname(os.path.abspath(__file__)) + "/slow.so"})
