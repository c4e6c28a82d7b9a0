"""Open gaps in security. Each test is expected to fail, and only in `promise`."""

import socket
import ssl
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import LARKSPUR, Cluster, run, up
from epochwright import Client, Entity, Rejected
from epochwright.testing import Kit
from test_known_issues import known_issue, promise


@pytest.fixture(scope="module")
def keys(tmp_path_factory: pytest.TempPathFactory) -> Path:
    assert run("credentials", "--dir", keys := tmp_path_factory.mktemp("keys")).returncode == 0
    for name in "shop", "other":
        token = run("token", "add", name, "--functions", "wallet.*", "--credentials", keys).stdout
        (keys / name).write_text(token.strip())
    return keys


@pytest.fixture(scope="module")
def secured(keys: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with up(LARKSPUR, tmp_path_factory.mktemp("data"), "--credentials", str(keys)) as cluster:
        yield cluster


@known_issue("K23: request IDs are one namespace")
def test_a_token_cannot_use_up_anothers_id(secured: Cluster, keys: Path) -> None:
    def deposit(name: str) -> object:
        token = (keys / name).read_text()
        with Client(secured.gateways, token=token, ca=keys / "ca.pem") as client:
            try:
                return client.entity("wallet", name, id="payment-1").deposit(amount=5)
            except Rejected as error:
                return error.code

    assert deposit("other") == {"balance": 5}
    promise(deposit("shop"), {"balance": 5})


@known_issue("K26: the nodes of `up` share one certificate")
def test_each_node_has_a_certificate_of_its_own(secured: Cluster, keys: Path) -> None:
    def certificate(node: str) -> bytes | None:
        command = " ".join(secured.node(node)["command"]).replace("--listen=", "--listen ").split()
        host, port = command[command.index("--listen") + 1].split(":")
        link = socket.create_connection((host, int(port)), 60)
        with context.wrap_socket(link, server_hostname="node.epochwright.invalid") as secure:
            return secure.getpeercert(binary_form=True)

    context = ssl.create_default_context(cafile=keys / "ca.pem")
    context.load_cert_chain(keys / "node.pem", keys / "node.key")
    promise(certificate("worker-0") == certificate("worker-1"), False)


class Counter(Entity):
    def count(self, numbers: list[int]) -> int:
        return len(set(numbers))


@known_issue("K24: the hash of a number has no seed")
def test_colliding_numbers_do_not_slow_a_function_that_builds_a_set() -> None:
    def seconds(step: int) -> float:
        began = time.process_time()
        assert counter.count(numbers=[n * step for n in range(6000)]) == 6000
        return time.process_time() - began

    counter = Kit(Counter, compare_processes=False).entity("counter", "a")
    promise(seconds(2**61 - 1) < 5 * min(seconds(2**61) for _ in range(3)), True)
