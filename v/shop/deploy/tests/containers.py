"""Runs a container's command as a process, with its own address, file system and process IDs.

This stands in for Docker and Kubernetes. It must run as root in new network and mount namespaces,
which `cargo xtask deploy` arranges. The host's programs stand in for those of an image.
"""

import os
import shlex
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

SUBNET = "10.213.0"
PATH = "/usr/sbin:/usr/bin:/sbin:/bin:/image"
FROM_THE_HOST = ["bin", "dev", "etc", "lib", "lib64", "sbin", "sys", "usr"]


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Network:
    """A bridge, and the names of the containers on it."""

    def __init__(self, folder: Path) -> None:
        assert os.getpid() == 1, "this changes the network, so use `cargo xtask deploy`"
        self.folder = folder
        self._addresses: dict[str, str] = {}
        self._containers: list[Container] = []
        self._hosts = folder / "hosts"
        self._hosts.write_text("127.0.0.1 localhost\n")
        shell(f"""
            mount --bind {self._hosts} /etc/hosts
            ip link set lo up
            ip link add bridge0 up type bridge
            ip address add {SUBNET}.1/24 dev bridge0""")

    def address(self, name: str) -> str:
        """Gives a name its address, at the first use."""
        if name not in self._addresses:
            self._addresses[name] = f"{SUBNET}.{len(self._addresses) + 2}"
            with self._hosts.open("a") as hosts:
                hosts.write(f"{self._addresses[name]} {name}\n")
        return self._addresses[name]

    def alias(self, name: str, address: str) -> None:
        """Points a further name at an address, in place of its last one."""
        kept = [it for it in self._hosts.read_text().splitlines() if it.split()[1] != name]
        with self._hosts.open("r+") as hosts:
            hosts.write("\n".join([*kept, f"{address} {name}\n"]))
            hosts.truncate()

    def start(
        self,
        name: str,
        command: Sequence[str],
        environment: Mapping[str, str],
        mounts: Mapping[str, Path],
    ) -> "Container":
        """Starts a container. Its root is read-only, apart from `mounts`."""
        root = self.new_folder(f"{name}-root")
        mounts = {f"/{it}": Path("/", it) for it in FROM_THE_HOST if Path("/", it).exists()} | {
            **mounts
        }
        script = [f"read connected; hostname {name.split('.')[0]}; mount -t tmpfs root {root}"]
        for target, source in mounts.items():
            create = "mkdir -p" if source.is_dir() else "touch"
            script.append(f"mkdir -p $(dirname {root}{target}); {create} {root}{target}")
            script.append(f"mount --rbind {source} {root}{target}")
        script.append(f"mkdir {root}/proc; mount -t proc proc {root}/proc")
        script.append(f"mount -o remount,ro {root}; exec chroot {root} {shlex.join(command)}")

        log = self.folder / f"{name}.log"
        with log.open("a") as output:
            process = subprocess.Popen(
                ["unshare", "--net", "--mount", "--uts", "--pid", "--fork", "--kill-child"]
                + ["sh", "-ec", "\n".join(script)],
                env={"PATH": PATH, **environment},
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
            )
        container = Container(name, self.address(name), process, log)
        self._containers.append(container)
        container.connect()
        return container

    def new_folder(self, name: str) -> Path:
        (folder := self.folder / name).mkdir(exist_ok=True)
        return folder

    def close(self) -> None:
        for container in self._containers:
            container.kill()


class Container:
    def __init__(self, name: str, address: str, process: subprocess.Popen[bytes], log: Path):
        self.name, self.address, self.process, self.log = name, address, process, log

    def connect(self) -> None:
        pid = self.process.pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            pass
        shell(f"""
            ip link add v{pid} master bridge0 up type veth peer name eth0 netns {pid}
            nsenter --target {pid} --net sh -ec '
                ip link set lo up
                ip link set eth0 up
                ip address add {self.address}/24 dev eth0'""")
        assert self.process.stdin
        self.process.stdin.write(b"\n")
        self.process.stdin.close()

    def terminate(self) -> None:
        """Sends SIGTERM to the container's process 1."""
        os.kill(self._first(), signal.SIGTERM)

    def run(self, command: Sequence[str], environment: Mapping[str, str]) -> int:
        """Runs another program in the container, and returns its exit status."""
        enter = ["nsenter", f"--target={self._first()}", "--net", "--mount", "--pid", "--root"]
        return subprocess.call([*enter, *command], env={"PATH": PATH, **environment})

    def _first(self) -> int:
        return int(subprocess.check_output(["pgrep", "--parent", str(self.process.pid)]))

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
