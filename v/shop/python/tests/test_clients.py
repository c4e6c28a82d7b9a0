"""Both clients against a real cluster."""

import asyncio
import signal
import threading
from collections.abc import Iterator
from contextvars import ContextVar
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from cluster import LARKSPUR, Cluster, run, up, wait_until
from epochwright import Aborted, AsyncClient, Client, OutcomeUnknown, Rejected, Unavailable
from larkspur import Balance, Wallet

NOBODY = "http://127.0.0.1:1"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with up(LARKSPUR, tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def test_an_expired_id_is_an_unknown_outcome(cluster: Cluster) -> None:
    with Client(cluster.gateways, id_lifetime=60) as client:
        with pytest.raises(Aborted) as aborted:
            client.entity(Wallet, "brief").transfer("bo", 6)
        assert aborted.value.id and aborted.value.id.startswith("until:")
        assert client.request(aborted.value.id)
        with pytest.raises(OutcomeUnknown, match="id_expired") as unknown:
            client.entity(Wallet, "brief", id="until:1:x").deposit(1)
        assert (unknown.value.code, unknown.value.id) == ("id_expired", "until:1:x")
        with pytest.raises(OutcomeUnknown, match="id_expired"):
            client.request("until:1:x")


def test_reads_are_not_remembered_and_change_nothing(cluster: Cluster) -> None:
    with Client(cluster.gateways) as client:
        client.entity(Wallet, "reader").deposit(5)
        assert client.read("wallet", "reader").get()["balance"] == 5
        with pytest.raises(Rejected, match="not_read_only"):
            client.read(Wallet, "reader").deposit(1)
        with pytest.raises(Aborted, match="insufficient_funds") as aborted:
            client.read(Wallet, "reader").transfer("bo", 6)
        assert aborted.value.id and client.request(aborted.value.id) is None
        assert client.entity(Wallet, "reader").get().balance == 5


def test_results_errors_and_lookups(cluster: Cluster) -> None:
    with Client([NOBODY, *cluster.gateways]) as client:
        for _ in range(2):
            assert client.entity(Wallet, "a/é", id="first/1%\t").deposit(5) == Balance(5)
        assert client.entity("wallet", "a/é").get() == {"balance": 5, "profile_bytes": 0}
        assert client.entity("wallet", "a/é").set_profile(profile="two\nlines") is None
        with pytest.raises(Aborted, match="insufficient_funds"):
            client.entity(Wallet, "a/é", id="second").transfer("bo", 6)
        with pytest.raises(Rejected, match="id_reused"):
            client.entity(Wallet, "bo", id="second").deposit(1)
        with pytest.raises(Rejected, match="bad_request.*amount"):
            client.entity("wallet", "bo").deposit(amount="five")

        for id in ("", "x" * 129):
            with pytest.raises(Rejected, match="bad_request"):
                client.entity(Wallet, "bo", id=id).get()
        with pytest.raises(Rejected, match="too_large"):
            client.entity(Wallet, "bo").set_profile("x" * 2**21)

        first, second = client.request("first/1%\t"), client.request("second")
        assert first and first.result == {"balance": 5}
        assert second and second.outcome == "aborted" and first.position < second.position
        assert client.request("never sent") is None
        assert len(client.status()["workers"]) == 3
    with pytest.raises(ValueError, match="closed"):
        client.status()


def test_the_async_client(cluster: Cluster) -> None:
    async def scenario() -> None:
        async with AsyncClient(cluster.gateways) as client:
            calls = [client.entity(Wallet, f"async-{n % 100}").deposit(1) for n in range(500)]
            results = await asyncio.gather(*calls)
            assert sorted(result.balance for result in results) == sorted([1, 2, 3, 4, 5] * 100)
            with pytest.raises(Aborted, match="bad_amount"):
                await client.entity(Wallet, "async", id="async").deposit(0)
            assert (reply := await client.request("async")) and reply.outcome == "aborted"

    asyncio.run(scenario())


def test_a_call_joins_its_callers_trace(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    exported = bytearray()

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            exported.extend(self.rfile.read(int(self.headers["content-length"])))
            self.send_response(200)
            self.end_headers()

    span: ContextVar[str | None] = ContextVar("span", default=None)
    traces = [b"the first trace.", b"the second trace"]

    async def deposit(gateways: list[str]) -> None:
        async def one(trace: bytes) -> None:
            span.set(f"00-{trace.hex()}-00f067aa0ba902b7-01")
            await client.entity(Wallet, "traced").deposit(1)

        async with AsyncClient(gateways, traceparent=span.get) as client:
            await asyncio.gather(*map(one, traces))

    with HTTPServer(("127.0.0.1", 0), Receiver) as receiver:
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        port = receiver.server_port
        monkeypatch.setenv("OTEL_EXPORTER_OTLP_ENDPOINT", f"http://127.0.0.1:{port}")
        monkeypatch.setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
        with up(LARKSPUR, tmp_path) as cluster:
            asyncio.run(deposit(cluster.gateways))
            wait_until(lambda: all(trace in exported for trace in traces))
        receiver.shutdown()


def test_a_function_whose_calls_fill_the_client_holds_up_no_other(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("epochwright._rooms.MAX_IN_FLIGHT", 1)
    monkeypatch.setattr("epochwright._rooms._WAIT_SECONDS", None)
    with Client(NOBODY, timeout=2) as client:
        stuck = client.queue(Wallet, "ada").deposit(1)
        client.queue("wallet", "ada").other()
        assert not stuck.done()


def test_giving_up_names_the_request() -> None:
    def reason() -> str:
        with pytest.raises(OutcomeUnknown) as unknown:
            client.entity(Wallet, "ada", id="lost").deposit(1)
        assert unknown.value.id == "lost"
        return str(unknown.value)

    with Client(NOBODY, timeout=0.5) as client:
        # On a busy machine, the time may be up before the first attempt has failed.
        wait_until(lambda: "refused" in reason())
        with pytest.raises(Unavailable):
            client.status()


def test_calls_take_effect_once_while_gateways_fail(cluster: Cluster) -> None:
    keys = [f"once-{n}" for n in range(200)]
    with Client(cluster.gateways, timeout=120) as client:
        for name, fault in (("gateway-0", signal.SIGSTOP), ("gateway-1", signal.SIGKILL)):
            calls = [client.queue(Wallet, key).deposit(1) for key in keys * 5]
            cluster.signal(name, fault)
            calls += [client.queue(Wallet, key).deposit(1) for key in keys * 5]
            for call in calls:
                call.result()
            cluster.signal("gateway-0", signal.SIGCONT)
        reads = [client.queue(Wallet, key).get() for key in keys]
        assert {read.result().balance for read in reads} == {20}
    cluster.revive("gateway-1")


def test_tls_and_tokens(tmp_path: Path) -> None:
    keys = tmp_path / "keys"
    assert run("credentials", "--dir", keys).returncode == 0
    token = (keys / "call.token").read_text()
    with up(LARKSPUR, tmp_path / "data", "--credentials", str(keys)) as cluster:
        with Client(cluster.gateways, token=token, ca=keys / "ca.pem") as client:
            assert client.entity(Wallet, "ada").deposit(5) == Balance(5)
            with pytest.raises(Rejected, match="forbidden"):
                client.status()
        with Client(cluster.gateways, token=token, timeout=3) as distrustful:
            wait_until(
                lambda: "certificate" in str(pytest.raises(Unavailable, distrustful.status).value)
            )
