"""The services of `compose.yaml`, as processes. The chart's tests use its store too."""

import json
import os
import shutil
import ssl
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import yaml

from containers import Container, Network

DEPLOY = Path(__file__).parent.parent
CHART = DEPLOY / "helm" / "epochwright"
COMPOSE = yaml.safe_load((DEPLOY / "compose.yaml").read_text())["services"]
ENTRYPOINT = json.loads((DEPLOY / "Dockerfile").read_text().split("\nENTRYPOINT")[1])
#: The folder with the workspace's programs.
PROGRAMS = Path(os.environ["PROGRAMS"])


def start_service(network: Network, name: str, edition: str = "") -> Container:
    """A version of `editions` takes Larkspur's place, with a log and a store of its own."""
    service = COMPOSE[name]
    mounts = {"/tmp": network.new_folder(f"{edition}{name}-tmp")}
    for volume in service.get("volumes", []):
        source, target = volume.split(":")
        mounts[target] = network.new_folder(edition + source.replace("/", "-"))
    if service["image"].startswith("versity/versitygw:"):
        command = service["entrypoint"]
        mounts["/image/versitygw"] = Path(shutil.which("versitygw") or "")
    elif edition:
        words = [it.replace("development?", f"development/{edition}?") for it in service["command"]]
        command = [*ENTRYPOINT[:-1], f"/app/{edition}", *words]
        mounts[f"/app/{edition}"] = PROGRAMS / "editions"
    else:
        command = [*ENTRYPOINT, *service["command"]]
        mounts[ENTRYPOINT[-1]] = PROGRAMS / "larkspur"
    return network.start(name, command, service["environment"], mounts)


@pytest.fixture(scope="session")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    """A network on which the store is starting."""
    network = Network(tmp_path_factory.mktemp("containers"))
    for name in COMPOSE:
        network.address(name)
    for name, service in COMPOSE.items():
        if "command" not in service:
            start_service(network, name)
    yield network
    network.close()
    for log in sorted(network.folder.glob("*.log")):
        print(f"--- {log.name}", *log.read_text().splitlines()[-15:], sep="\n")
    shutil.rmtree(network.folder)


def http(url: str, body: Any = None, token: str = "") -> Any:
    """Returns the JSON answer, or `None` for any failure. It accepts any certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"})
    try:
        with urllib.request.build_opener(*handlers).open(request, timeout=10) as response:
            return json.load(response)
    except OSError:
        return None


def wait_for(what: str, condition: Callable[[], Any], seconds: int = 120) -> Any:
    deadline = time.monotonic() + seconds
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"waited for {seconds} s for {what}"
        time.sleep(0.1)
    return outcome
