"""A cluster exports its traces to Jaeger, and the tests read them back from Jaeger's API."""

import json
import os
import secrets
import subprocess
import urllib.request
from collections.abc import Iterator
from typing import Any

import pytest

from conftest import PROGRAMS, http, wait_for
from containers import Network

JAEGER = "http://localhost:16686/api"
CALLERS_SPAN = "00f067aa0ba902b7"
ENVIRONMENT = {
    "OTEL_EXPORTER_OTLP_ENDPOINT": "http://localhost:4318",
    "OTEL_SERVICE_NAME": "tickets",
    "OTEL_TRACES_SAMPLER": "parentbased_always_off",
    "OTEL_BSP_SCHEDULE_DELAY": "100",
}


@pytest.fixture(scope="module")
def gateway(network: Network) -> Iterator[str]:
    folder = network.new_folder("traced")
    up = [PROGRAMS / "larkspur", "up", "--dir", folder, "--workers", "3"]
    with (
        (network.folder / "jaeger.log").open("w") as log,
        subprocess.Popen(["jaeger"], stderr=log) as jaeger,
        subprocess.Popen(up, env=os.environ | ENVIRONMENT) as cluster,
    ):
        try:
            wait_for("Jaeger", lambda: http(f"{JAEGER}/services"))
            wait_for("the cluster", (folder / "cluster.json").exists)
            yield json.loads((folder / "cluster.json").read_text())["gateways"][0]
        finally:
            cluster.terminate()
            jaeger.terminate()


def post(url: str, *lines: Any, trace: str = "", flags: str = "01") -> list[Any]:
    headers = {"traceparent": f"00-{trace}-{CALLERS_SPAN}-{flags}"} if trace else {}
    request = urllib.request.Request(url, "\n".join(map(json.dumps, lines)).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        return [json.loads(line) for line in response]


def line(entity: str, key: str, function: str, **args: Any) -> dict[str, Any]:
    return {"entity": entity, "key": key, "function": function, "args": args}


def spans_of(trace: str) -> dict[str, Any]:
    """By name, each with its `tags` as a dictionary, and the name of its `parent`."""

    def fetch() -> Any:
        found = http(f"{JAEGER}/traces/{trace}")
        spans = found["data"][0]["spans"] if found else []
        # The gateway's own span ends last.
        return any(span["references"][0]["spanID"] == CALLERS_SPAN for span in spans) and spans

    spans = wait_for("a trace", fetch, 30)
    names = {span["spanID"]: span["operationName"] for span in spans} | {CALLERS_SPAN: "caller"}
    for span in spans:
        span["parent"] = names[span["references"][0]["spanID"]]
        span["tags"] = {tag["key"]: tag["value"] for tag in span["tags"]}
    by_name = {span["operationName"]: span for span in spans}
    assert len(by_name) == len(spans), "a function has a span for a run that did not count"
    return by_name


def test_a_trace_follows_a_purchase_through_the_log_and_each_function(gateway: str) -> None:
    seats = [f"s{n}" for n in range(8)]
    listings = [line("seat", seat, "list", price=5, promoter="p") for seat in seats]
    post(f"{gateway}/v1/batch", line("wallet", "ada", "deposit", amount=99), *listings)
    most_workers = 0
    for seat in seats:
        trace = secrets.token_hex(16)
        [reply] = post(f"{gateway}/v1/call/seat/{seat}/purchase", {"fan": "ada"}, trace=trace)
        spans = spans_of(trace)
        call, callees = "call seat.purchase", ["wallet.debit", "promoter.credit", "ticket.issue"]
        parents = {call: "caller", "input log": call, "epoch": call, "seat.purchase": "epoch"}
        parents |= dict.fromkeys(callees, "seat.purchase")
        assert {name: spans[name]["parent"] for name in parents} == parents
        assert spans[call]["tags"]["epochwright.request_id"] == reply["id"]
        assert json.loads(spans[call]["tags"]["epochwright.position"]) == reply["position"]
        assert spans["wallet.debit"]["tags"]["epochwright.key"] == "ada"
        began, took = spans[call]["startTime"], spans[call]["duration"]
        assert all(began <= spans[name]["startTime"] <= began + took for name in callees)
        workers = {spans[name]["tags"]["epochwright.worker"] for name in callees}
        most_workers = max(most_workers, len(workers))
    assert most_workers > 1
    assert "tickets" in http(f"{JAEGER}/services")["data"]


def test_only_sampled_calls_are_traced_and_a_trace_ends_at_an_abort(gateway: str) -> None:
    unsampled, aborted, read = (secrets.token_hex(16) for _ in range(3))
    post(f"{gateway}/v1/call/seat/t/list", {"price": 5, "promoter": "p"})
    post(f"{gateway}/v1/call/wallet/bo/get", {}, trace=unsampled, flags="00")
    post(
        f"{gateway}/v1/batch",
        line("seat", "t", "purchase", fan="bo")
        | {"traceparent": f"00-{aborted}-{CALLERS_SPAN}-01"},
        line("wallet", "bo", "get") | {"read": True},
        line("wallet", "bo", "get") | {"traceparent": "not valid"},
        trace=read,
    )
    spans = spans_of(aborted)
    assert spans["call seat.purchase"]["tags"]["epochwright.abort_code"] == "insufficient_funds"
    assert "wallet.debit" in spans and "promoter.credit" not in spans
    assert list(spans_of(read)) == ["read wallet.get"]
    assert http(f"{JAEGER}/traces/{unsampled}") is None
