import json
import re
import shutil
import subprocess
import threading
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import yaml

from conftest import CHART, DEPLOY, PROGRAMS, http, wait_for
from containers import Network
from pods import Pod, find, render

VALUES: dict[str, Any] = {
    "image": "first-post",
    "store": "s3://development/chart?endpoint=http://store:7070",
    "partitions": 64,
    "secrets": {"credentials": "keys", "environment": "aws", "actions": "post"},
    "workers": {"replicas": 3},
    "monitoring": {"prometheus": True, "grafana": True},
}
PUBLIC = {
    "oidcIssuer": "https://login.example.com",
    "oidcAudience": "shop",
    "allowOrigins": ["https://a.example.com", "https://b.example.com"],
    "trustedProxies": ["10.0.0.0/8"],
}


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"public-gateways": PUBLIC},
        {"backups": {"to": "s3://backups"}},
        {"log": "embedded://a:7600", "ipv6": True, "runners": {"replicas": 0}},
        {"insecure": True, "secrets": {}, "environment": {"EPOCHWRIGHT_CALL_MEMORY": 512}},
        {
            "workers": {"autoscaling": {"enabled": True}},
            "secrets": {"credentials": "a", "files": "b"},
        },
    ],
)
def test_the_manifests_are_valid(changes: dict[str, Any], tmp_path: Path) -> None:
    manifests = render("sales", VALUES | changes)
    standard = [it for it in yaml.safe_load_all(manifests) if "coreos" not in it["apiVersion"]]
    (file := tmp_path / "manifests.yaml").write_text(yaml.safe_dump_all(standard))
    subprocess.run(["kubernetes-validate", "--strict", "-k", "1.32", file], check=True)
    (file := tmp_path / "rules.yaml").write_text(
        yaml.safe_dump(find(manifests, "PrometheusRule")["spec"])
    )
    subprocess.run(["promtool", "check", "rules", file], check=True)


def test_a_log_of_your_own_replaces_the_replicas() -> None:
    manifests = render("sales", VALUES | {"log": "embedded://a:7600"})
    assert "sales-log" not in manifests and manifests.count("--log=embedded://a:7600") == 4


def test_no_node_is_bound_to_ipv4_in_an_ipv6_cluster() -> None:
    manifests = render("sales", VALUES | {"ipv6": True})
    assert "0.0.0.0" not in manifests and "--advertise=[$(POD_IP)]:7500" in manifests


def test_every_role_is_spread_and_the_replicas_can_be_held_to_their_zones() -> None:
    zone = "topology.kubernetes.io/zone"
    manifests = render("sales", VALUES | {"logs": {"oneForEach": zone}})

    def rules(kind: str, role: str) -> list[str]:
        pod = find(manifests, kind, role)["spec"]["template"]["spec"]
        spread = pod["topologySpreadConstraints"]
        return [it["whenUnsatisfiable"] for it in spread if it["topologyKey"] == zone]

    assert rules("Deployment", "worker") == rules("Deployment", "gateway") == ["ScheduleAnyway"]
    assert rules("StatefulSet", "log") == ["ScheduleAnyway", "DoNotSchedule"]


def test_only_the_public_gateways_take_end_users() -> None:
    manifests = render("sales", VALUES | {"public-gateways": PUBLIC})

    def args(role: str) -> Any:
        [container] = find(manifests, "Deployment", role)["spec"]["template"]["spec"]["containers"]
        return container["args"]

    assert "oidc" not in str(args("gateway")) and "--store" not in str(args("public-gateway"))
    assert [it for it in args("public-gateway") if it not in args("gateway")] == [
        "--oidc-issuer=https://login.example.com",
        "--oidc-audience=shop",
        "--oidc-roles-claim=roles",
        "--user-rate=200",
        "--user-watches=500",
        "--allow-origins=https://a.example.com",
        "--allow-origins=https://b.example.com",
        "--trusted-proxies=10.0.0.0/8",
    ]
    assert "public-gateway" not in render("sales", VALUES)
    with pytest.raises(subprocess.CalledProcessError):
        render("sales", VALUES | {"public-gateways": PUBLIC | {"oidcAudience": ""}})


def test_a_release_without_credentials_is_refused() -> None:
    with pytest.raises(subprocess.CalledProcessError):
        render("sales", VALUES | {"secrets": {}})


def test_the_alerts_fire_and_name_only_metrics_that_exist() -> None:
    subprocess.run(["promtool", "test", "rules", DEPLOY / "tests/alerts_test.yaml"], check=True)
    documented = (DEPLOY.parent / "docs/operations/metrics.md").read_text()
    for file in (CHART / "files").iterdir():
        for metric in re.findall(r"epochwright_\w+", file.read_text()):
            assert f"`{re.sub('_(sum|count|bucket)$', '', metric)}`" in documented


class Release:
    """The chart's pods, and a client that keeps calling them."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.secrets = {name: network.new_folder(name) for name in ("keys", "aws", "post")}
        make = [PROGRAMS / "larkspur", "credentials", "--dir", self.secrets["keys"]]
        subprocess.run([*make, "--hosts=sales-gateway"], check=True)
        (self.secrets["post"] / "STAMP").write_text("blue")
        for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
            (self.secrets["aws"] / name).write_text("development")
        self.token = (self.secrets["keys"] / "admin.token").read_text().strip()
        self.manifests = render("sales", VALUES)
        self.logs = self.start("StatefulSet", "log", "")
        self.coordinators = self.start("StatefulSet", "coordinator", "")
        self.workers = self.start("Deployment", "worker", "first-")
        self.gateways = self.start("Deployment", "gateway", "first-")
        self.route()
        self.runners = self.start("Deployment", "runner", "first-")

    def route(self) -> None:
        """Stands in for the gateways' Service."""
        name = find(self.manifests, "Service", "gateway")["metadata"]["name"]
        self.network.alias(name, self.gateways[0].container.address)

    def post(self, key: str) -> Any:
        """Starts an action, and returns its result."""
        call = {"id": f"post-{key}", "entity": "letter", "key": key, "function": "post"}
        wait_for("a reply", lambda: (self.ask("/v1/batch", call) or {}).get("position"))
        path = f"/v1/read/letter/{key}/stamp"
        return wait_for("the action", lambda: (self.ask(path, {}) or {}).get("result"))

    def start(self, kind: str, role: str, prefix: str, count: int | None = None) -> list[Pod]:
        owner = find(self.manifests, kind, role)
        return [
            Pod(self.network, owner, f"{prefix}{index}", self.secrets, f"machine-{index % 2}")
            for index in range(count or owner["spec"].get("replicas", 1))
        ]

    def ask(self, path: str, body: Any = None) -> Any:
        return http(self.gateways[0].url() + path, body, self.token)

    def members(self) -> set[str]:
        return {worker["name"] for worker in self.ask("/v1/status")["workers"]}

    def add(self, number: int) -> Any:
        """Sends the call with this number until it has a final reply."""
        call = {"id": str(number), "entity": "counter", "key": "c", "function": "add"}
        return wait_for("a reply", lambda: (self.ask("/v1/batch", call) or {}).get("result"))


@pytest.fixture(scope="module")
def release(network: Network) -> Iterator[Release]:
    """Every call must take effect exactly once, whatever the tests do to the pods meanwhile."""
    release = Release(network)
    pods = release.workers + release.gateways + release.runners
    wait_for("the pods", lambda: all(pod.is_ready() for pod in pods))
    counts: list[int] = []
    stop = threading.Event()

    def call() -> None:
        while not stop.wait(0.01):
            counts.append(release.add(len(counts))[0])

    (caller := threading.Thread(target=call)).start()
    yield release
    assert caller.is_alive()
    stop.set()
    caller.join()
    assert counts and counts == list(range(1, len(counts) + 1))


def test_workers_join_when_they_are_ready_and_leave_gracefully(release: Release) -> None:
    assert all(pod.passes("livenessProbe") for pod in release.workers + release.gateways)
    assert http(release.gateways[0].url() + "/v1/status") is None, "a token is needed"

    [extra] = release.start("Deployment", "worker", "extra-", 1)
    wait_for("the new worker", extra.is_ready)
    wait_for("the gateway to see it", lambda: extra.name in release.members())
    assert extra.delete() == 0
    wait_for("the rest", lambda: release.members() == {pod.name for pod in release.workers})


def test_the_backup_pod_follows_the_cluster(release: Release) -> None:
    to = "s3://development/chart-backups?endpoint=http://store:7070"
    owner = find(render("sales", VALUES | {"backups": {"to": to}}), "Deployment", "backup")
    pod = Pod(release.network, owner, "first-0", release.secrets, "machine-0")
    wait_for("the first backup", pod.is_ready)
    assert pod.delete() == 0


def test_actions_run_with_a_secret_that_only_the_runners_have(release: Release) -> None:
    assert release.post("first") == "blue"
    assert not any("STAMP" in pod.environment for pod in release.workers + release.gateways)
    assert release.runners.pop().delete() == 0
    assert release.post("second") == "blue"


def test_the_logs_replicas_are_replaced_in_the_order_of_a_rolling_update(release: Release) -> None:
    owner = find(release.manifests, "StatefulSet", "log")
    for index in (2, 1, 0):
        old = release.logs[index]
        wait_for("all three replicas", old.has_started)
        old.delete()
        assert not release.logs[index - 1].has_started(), "the probe misses a replica that is away"
        shutil.rmtree(release.network.folder / f"{old.name}-memory")
        release.logs[index] = Pod(release.network, owner, str(index), release.secrets)
        wait_for("the new pod", release.logs[index - 1].has_started)


def test_prometheus_scrapes_the_pods_and_every_panel_has_data(release: Release) -> None:
    [endpoint] = find(release.manifests, "PodMonitor")["spec"]["podMetricsEndpoints"]

    def file(reference: dict[str, str]) -> str:
        return str(release.secrets[reference["name"]] / reference["key"])

    pods = release.workers + release.gateways + release.runners
    targets = [pod.url(endpoint["port"]) for pod in pods]
    scrape = {
        "job_name": "sales",
        "scrape_interval": "500ms",
        "scheme": endpoint["scheme"],
        "authorization": {"credentials_file": file(endpoint["authorization"]["credentials"])},
        "tls_config": {
            "ca_file": file(endpoint["tlsConfig"]["ca"]["secret"]),
            "server_name": endpoint["tlsConfig"]["serverName"],
        },
        "relabel_configs": [
            {"target_label": it["targetLabel"], "replacement": it["replacement"]}
            for it in endpoint["relabelings"]
        ],
        "static_configs": [{"targets": [url.removeprefix("https://") for url in targets]}],
    }
    folder = release.network.new_folder("prometheus")
    (folder / "prometheus.yml").write_text(yaml.safe_dump({"scrape_configs": [scrape]}))
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=warn"]
    prometheus = subprocess.Popen(["prometheus", *options], cwd=folder)

    def has_data(query: str) -> bool:
        query = query.replace("$cluster", "sales").replace("$__rate_interval", "1m")
        answer = http(f"http://localhost:9090/api/v1/query?query={urllib.parse.quote(query)}")
        return bool(answer and answer["data"]["result"])

    try:
        wait_for("all targets", lambda: has_data(f"sum(up) == {len(targets)}"))
        dashboard = json.loads(find(release.manifests, "ConfigMap")["data"]["epochwright.json"])
        for panel in dashboard["panels"]:
            for target in panel.get("targets", []):
                wait_for(target["expr"], lambda query=target["expr"]: has_data(query), 20)
    finally:
        prometheus.kill()
        prometheus.wait()


def test_a_new_image_takes_over_in_the_order_of_a_rolling_update(release: Release) -> None:
    [job] = release.start("Job", "upgrade", "")
    assert job.container.process.wait(timeout=60) == 0, "the first install has nothing to do"

    release.manifests = render("sales", VALUES | {"image": "second-post"})
    workers = release.start("Deployment", "worker", "second-")
    [gateway] = release.start("Deployment", "gateway", "second-", 1)
    runners = release.start("Deployment", "runner", "second-", 1)
    new = [*workers, gateway, *runners]
    wait_for("the new pods", lambda: all(pod.passes("livenessProbe") for pod in new))
    assert release.post("during") == "blue"
    assert not any(pod.is_ready() for pod in new), "only the Job upgrades"

    [job] = release.start("Job", "upgrade", "")
    wait_for("the takeover", lambda: all(pod.is_ready() for pod in [*workers, gateway]))
    assert job.container.process.wait(timeout=60) == 0
    old, release.workers, release.gateways = release.workers + release.gateways, workers, [gateway]
    release.route()
    for pod in old:
        pod.delete()
    wait_for("the new runner", runners[0].is_ready)
    assert [pod.delete() for pod in release.runners] == [0] * len(release.runners)
    release.runners = runners
    assert release.post("after") == "blue"
    assert release.members() == {pod.name for pod in workers}
    assert release.ask("/v1/call/counter/other/add", {})["result"] == [1, 2]
