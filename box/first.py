"""One turn of the build in the current folder, with its own load generator."""
import contextlib, json, os, shutil, subprocess as sp, sys, tempfile, time, urllib.request
L = os.path.abspath("target/release/larkspur")
def stolen(): return int(open("/proc/stat").readline().split()[8]) / 100
@contextlib.contextmanager
def cluster(*extra):
    root = tempfile.mkdtemp(); d = root + "/c"; log = open(root + "/up.log", "w"); t, s = time.time(), stolen()
    up = sp.Popen([L, "up", "--dir", d, "--port", os.environ.get("PORT", "3000"), "--workers", "12", "--tools", os.path.abspath(".tools"), *extra], stdin=sp.DEVNULL, stdout=log, stderr=log)
    try:
        while not os.path.exists(d + "/cluster.json"):
            assert up.poll() is None and time.time() < t + 240, open(root + "/up.log").read()[-500:]
            time.sleep(.1)
        time.sleep(2); yield d
    finally:
        up.terminate(); up.wait(90); shutil.rmtree(root, ignore_errors=True); print(f"<{extra} {time.time() - t:.0f}s stolen {stolen() - s:.0f}>")
def answered(d):
    try:
        lines = [l for g in json.load(open(d + "/cluster.json"))["gateways"] for l in urllib.request.urlopen(g + "/metrics", timeout=2).read().decode().splitlines()]
        return [sum(int(float(l.split()[-1])) for l in lines if f'"{o}"' in l) for o in ["committed", "aborted"]]
    except Exception as e: return repr(e)[:40]
def load(d, words, limit=25):
    b = sp.Popen([L, "bench", *words.split(), "--dir", d, "--closing-reads", "20k", "--fans", "300k"], stdin=sp.DEVNULL, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    name = " ".join(w for w in words.split() if w[0] != "-"); seen = []
    for wait in [limit - 10, 10]:
        try: out, err = b.communicate(timeout=wait); break
        except sp.TimeoutExpired: seen.append(answered(d))
    else: b.kill(); out, err = b.communicate()
    try: r = json.loads(out)
    except ValueError: print(name, "FAILED", b.returncode, seen, err[-380:], flush=True); return False
    k = r["committed"]; print(name, f"p50 {k['p50_ms']:.1f} p99 {k['p99_ms']:.1f} {k['per_second']}/s ref {r['refused']} lost {r['lost']}", "ok" if r["check"]["passed"] else "CHECK FAILED " + err[-300:], flush=True); return True
for extra in [["--replicated"], []]:
    try:
        with cluster(*extra) as d:
            if "install" in sys.argv: break
            load(d, "sale --rate 700 --duration 10s")
            load(d, "all-buy --promoters 1000 --rate 90k --duration 4s")
            load(d, "sale --rate 2k --duration 3s")
            load(d, "sale --rate 250k --duration 4s" if extra else "sale --rate 100k --duration 4s") and load(d, "sale --rate 100k --duration 4s" if extra else "sale --rate 250k --duration 4s")
    except Exception as e: print("FAILED", repr(e)[-600:])
