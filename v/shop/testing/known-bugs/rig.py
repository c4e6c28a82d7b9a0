"""One `up` cluster on loopback, for the scripts in this folder. It ends only what it started, by PID."""
import http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, urllib.parse, uuid

LARKSPUR = [os.path.abspath(os.environ.get("LARKSPUR", "target/debug/larkspur"))]
T0 = time.time()

def say(*words):
    print(f"[{time.time() - T0:6.1f}]", *words, flush=True)

def python_app(path):
    return [os.path.abspath(os.environ.get("PYTHON", ".venv/bin/python")), "-B", "-m", "epochwright", os.path.abspath(path)]

class Cluster:
    def __init__(self, program, env=None):
        self.program, self.port, self.dir = program, int(os.environ.get("PORT", 24000)), tempfile.mkdtemp(prefix="repro-")
        self.env, self.up = {**os.environ, **(env or {})}, None

    def start(self, workers, *options, wait=60):
        """False if it was not ready in time, or gave up."""
        if os.path.exists(f"{self.dir}/cluster.json"):
            os.remove(f"{self.dir}/cluster.json")
        log = open(f"{self.dir}/up.log", "a")
        self.up = subprocess.Popen([*self.program, "up", "--dir", self.dir, "--port", str(self.port),
            "--workers", str(workers), *options], env=self.env, stdout=log, stderr=log, stdin=subprocess.DEVNULL)
        end = time.time() + wait
        while time.time() < end and self.up.poll() is None:
            if os.path.exists(f"{self.dir}/cluster.json"):
                return True
            time.sleep(0.05)
        return False

    def children(self):
        try:
            tasks = os.listdir(f"/proc/{self.up.pid}/task")
            return [int(p) for t in tasks for p in open(f"/proc/{self.up.pid}/task/{t}/children").read().split()]
        except OSError:
            return []

    def workers(self):
        found = {}
        for pid in self.children():
            try:
                words = open(f"/proc/{pid}/cmdline").read().split("\0")
            except OSError:
                continue
            if "worker" in words and "--name" in words:
                found[words[words.index("--name") + 1]] = pid
        return found

    def crash(self):
        """SIGKILL for `up` and each of its children, as in a power cut."""
        if self.up and self.up.poll() is None:
            self.up.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            for pid in self.children():
                kill(pid)
            self.up.kill()
        if self.up:
            self.up.wait()
        self.up = None
        time.sleep(0.3)

    def __enter__(self): return self

    def __exit__(self, *_):
        self.crash()
        shutil.rmtree(self.dir, ignore_errors=True)

    def http(self, method, path, body=None, headers={}, timeout=10):
        link = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            link.request(method, path, body, headers)
            reply = link.getresponse()
            return reply.status, reply.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"outcome": "retry", "error": {"code": repr(error)}}).encode()
        finally:
            link.close()

    def call(self, entity, key, function, args={}, id=None, timeout=10):
        path = "/v1/call/" + "/".join(urllib.parse.quote(p, safe="") for p in (entity, key, function))
        return json.loads(self.http("POST", path, json.dumps(args), {"Idempotency-Key": id or uuid.uuid4().hex}, timeout)[1])

    def insist(self, entity, key, function, args={}, id=None, patience=30):
        id, end = id or uuid.uuid4().hex, time.time() + patience
        while True:
            reply = self.call(entity, key, function, args, id)
            if reply["outcome"] != "retry" or time.time() > end:
                return reply
            time.sleep(0.1)

    def batch(self, lines, timeout=30):
        status, body = self.http("POST", "/v1/batch", "\n".join(map(json.dumps, lines)), timeout=timeout)
        return [json.loads(line) for line in body.splitlines()] if status == 200 else []

    def status(self):
        return json.loads(self.http("GET", "/v1/status")[1])

    def grep(self, text, most=3):
        found = []
        for folder, _, files in os.walk(f"{self.dir}/logs"):
            for name in sorted(files):
                found += [f"{name}: {line.strip()}" for line in open(f"{folder}/{name}", errors="replace") if text in line]
        return len(found), found[:most]

def kill(pid, number=signal.SIGKILL):
    try:
        os.kill(pid, number)
    except ProcessLookupError:
        pass

def rss_mib(pid):
    try:
        return int(open(f"/proc/{pid}/statm").read().split()[1]) >> 8
    except OSError:
        return 0

def verdict(holds, seen):
    """Ends a script: 0 if the promise holds, 1 if it is broken."""
    print("holds:" if holds else "BROKEN:", seen, flush=True)
    sys.exit(0 if holds else 1)

def could_not_run(why):
    print("could not run:", why, flush=True)
    sys.exit(2)

def _crashed(kind, error, trace):
    """A script that fails by itself must not look like a broken promise."""
    sys.__excepthook__(kind, error, trace)
    print("could not run:", repr(error), flush=True)
    os._exit(2)

sys.excepthook = _crashed
