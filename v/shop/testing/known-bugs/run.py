"""Runs the scripts of the open bugs, and expects each to fail. See README.md."""

import concurrent.futures
import os
import pathlib
import queue
import signal
import subprocess
import sys
import tempfile

from bugs import BUGS

HERE = pathlib.Path(__file__).resolve().parent
TIMEOUT = 300
#: How long a script that is out of time gets to stop its cluster.
STOP_TIMEOUT = 30
#: Each script may use this many ports, from PORT up.
PORTS = 250

first_port, at_once, chosen = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]
# A shell starts a background job with SIGINT ignored, and the scripts would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)
free_ports = queue.Queue()
for slot in range(at_once):
    free_ports.put(first_port + PORTS * slot)


def run(script):
    """Returns its exit status and its last line."""
    port = free_ports.get()
    env = {**os.environ, "PORT": str(port), "PYTHONPATH": str(HERE), "PYTHONDONTWRITEBYTECODE": "1"}
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": output}
        process = subprocess.Popen([sys.executable, HERE / script], env=env, **streams)
        try:
            status = process.wait(TIMEOUT)
        except subprocess.TimeoutExpired:
            stop(process)
            status = 2
        free_ports.put(port)
        output.seek(0)
        lines = output.read().strip().splitlines() or [""]
    # Python also exits with 1 if a script cannot be compiled or imported.
    if status == 1 and not any("BROKEN:" in line for line in lines):
        status = 2
    return status, lines[-1][:300]


def stop(process):
    process.send_signal(signal.SIGINT)
    try:
        process.wait(STOP_TIMEOUT)
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()


def judge(bug):
    if bug.needs_root and os.geteuid():
        verdict, seen = "skipped", "it needs root"
    else:
        status, seen = run(bug.script)
        passed = "passed this time" if bug.is_intermittent else "PASSED UNEXPECTEDLY"
        verdict = {0: passed, 1: "failed as expected"}.get(status, "COULD NOT RUN")
    print(f"{bug.number} {verdict}: {bug.script}: {seen}", flush=True)
    return verdict


with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
    verdicts = list(pool.map(judge, [bug for bug in BUGS if not chosen or bug.number in chosen]))
print("Known bugs:", ", ".join(f"{verdicts.count(it)} {it}" for it in sorted(set(verdicts))) or "none")
