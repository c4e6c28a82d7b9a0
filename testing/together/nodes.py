"""Three zones, each with a replica of the log, a coordinator and two workers, and their faults."""

import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

PORT = int(os.environ.get("PORT", 18000))
GATEWAYS, PROVIDER = [PORT, PORT + 1], PORT + 2
BEGAN = time.monotonic()


def now() -> float:
    return time.monotonic() - BEGAN


def say(*words: object) -> None:
    print(f"{time.strftime('%T')} {now():6.1f}", *words, flush=True)


def addresses(first: int, count: int = 1) -> str:
    return ",".join(f"127.0.0.1:{PORT + first + it}" for it in range(count))


class Nodes:
    def __init__(self, folder: Path, rng: random.Random) -> None:
        self.folder, self.rng, self.stage, self.faults = folder, rng, 0, 0
        self.log = f"--log embedded://{addresses(10, 3)}"
        self.both = f"{self.log} --store {folder}/store"
        self.lines: dict[str, list[str]] = {}
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        source = Path(__file__).with_name("festival.py").read_text()
        (folder / "logs").mkdir(parents=True)
        for stage in range(3):
            (folder / f"v{stage}").mkdir()
            (folder / f"v{stage}/app.py").write_text(
                source.replace("STAGE = 1", f"STAGE = {stage}")
            )

    def line(self, words: str) -> list[str]:
        app = f"{self.folder}/v{self.stage}/app.py"
        return [sys.executable, "-P", "-m", "epochwright", app, *words.split()]

    def add(self, name: str, words: str) -> None:
        self.kill(name)
        self.lines[name] = self.line(words)
        self.start(name)

    def start(self, name: str) -> None:
        environment = os.environ | {"PROVIDER_URL": f"http://127.0.0.1:{PROVIDER}", "no_proxy": "*"}
        with (self.folder / f"logs/{name}").open("a") as log:
            self.running[name] = subprocess.Popen(
                self.lines[name], stdout=log, stderr=log, env=environment
            )

    def kill(self, *names: str) -> None:
        killed = {it: self.running.pop(it) for it in names if it in self.running}
        for name, node in killed.items():
            if node.poll() not in (None, 0, -signal.SIGTERM):
                say("STOPPED BY ITSELF:", name, node.returncode)
            node.kill()
        for node in killed.values():
            node.wait()

    def named(self, prefix: str) -> list[str]:
        return sorted(it for it in self.running if it.startswith(prefix))

    def begin(self) -> None:
        for at in range(3):
            self.add(
                f"log-{at}",
                f"log --listen {addresses(10 + at)} --replicas {addresses(10, 3)} --dir {self.folder}/log-{at}",
            )
            self.add(
                f"coordinator-{at}",
                f"coordinator --listen {addresses(20 + at)} {self.log} --expect-workers 6 --partitions 128",
            )
        self.add_workers()
        self.add_front()

    def add_workers(self) -> None:
        for at in range(6):
            name = f"worker{self.stage}-{at // 3}-{at % 3}"
            self.add(name, (
                f"worker --name w{at} --listen {addresses(30 + 10 * self.stage + at)} {self.both} "
                f"--coordinators {addresses(20, 3)} --data-dir {self.folder}/{name} --memory-reserve 0 "
                f"--zone z{at % 3} --machine m{at % 3} {os.environ.get('WORKER_OPTIONS', '')}"
            ))  # fmt: skip

    def add_front(self) -> None:
        urls = ",".join(f"http://127.0.0.1:{it}" for it in GATEWAYS)
        for at in range(2):
            self.add(f"gateway-{at}", f"gateway --listen {addresses(at)} {self.both}")
            self.add(f"runner-{at}", f"runner --gateways {urls}")
            time.sleep(1)

    def succeeds(self, words: str) -> bool:
        ended = subprocess.run(self.line(words), capture_output=True, text=True, timeout=180)
        if ended.returncode:
            say(words.split()[0], "failed:", ended.stderr.strip()[-300:])
        return ended.returncode == 0

    def upgrade(self) -> None:
        """By the steps for separate machines. An old or a new worker dies meanwhile."""
        old, self.stage = self.named("worker"), 2 if self.stage == 1 else 1
        say("upgrade to", self.stage)
        self.add_workers()
        self.add("upgrade", f"upgrade {self.both} --workers 6")
        time.sleep(self.rng.random() * 4)
        self.disturb("kill", [self.rng.choice(self.named("worker"))])
        if self.running["upgrade"].wait(180):
            say("UPGRADE FAILED")
            assert self.succeeds(f"upgrade {self.both} --workers 6")
        del self.running["upgrade"]
        self.kill(*old)
        self.add_front()

    def disturb(self, how: str, names: list[str]) -> None:
        seconds = self.rng.choice([0.1, 0.3, 1, 2, 4])
        logs = [it for it in names if it.startswith("log")]
        # Only one replica at a time may lose data.
        if how in ("wipe", "age") and logs and not self.succeeds(f"check-log {self.log}"):
            how = "kill"
        say(how, *names, seconds)
        self.faults += 1
        if how in ("freeze", "stutter"):
            turns = 1 if how == "freeze" else 60
            for number, pause in [
                (signal.SIGSTOP, seconds / turns),
                (signal.SIGCONT, 0.01),
            ] * turns:
                for name in names:
                    self.running[name].send_signal(number)
                time.sleep(pause)
            return
        if how == "stop":
            for name in names:
                self.running[name].terminate()
            time.sleep(seconds)
        self.kill(*names)
        for name in [it for it in names if it not in logs] + self.rng.sample(logs, len(logs))[:1]:
            own, copy = self.folder / name, self.folder / f"{name}.old"
            if how == "wipe" or (how == "age" and copy.exists()):
                shutil.rmtree(own, ignore_errors=True)
            if how == "age" and copy.exists():
                copy.rename(own)
            elif own.exists() and not copy.exists():
                shutil.copytree(own, copy)
        time.sleep(seconds)
        for name in names:
            self.start(name)

    def strike(self) -> None:
        rng, workers = self.rng, self.named("worker")
        zone = [it for it in self.named("") if it.endswith(f"-{self.faults % 3}")]
        choices = [
            rng.sample(workers, 1),
            rng.sample(workers, 2),
            rng.sample(self.named("log"), 1),
            zone,
        ]
        choices += [
            rng.sample(self.named(""), 3),
            rng.sample(self.named("log"), 2),
            workers,
            self.named(""),
        ]
        [names] = rng.choices(choices, [6, 3, 4, 5, 3, 1, 0.7, 0.7])
        self.disturb(
            rng.choice(["kill", "freeze", "freeze", "wipe", "age", "stop", "stutter"]), names
        )
