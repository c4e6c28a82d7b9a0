import subprocess

from conftest import COMPOSE, DEPLOY, http, start_service, wait_for
from containers import Network


def test_the_files_are_valid() -> None:
    schema = ["--builtin-schema", "vendor.compose-spec"]
    subprocess.run(["check-jsonschema", *schema, DEPLOY / "compose.yaml"], check=True)
    subprocess.run(["hadolint", *DEPLOY.glob("*Dockerfile")], check=True)


def test_the_services_commit_and_keep_their_data_when_they_are_replaced(network: Network) -> None:
    def workers() -> int:
        return len((http("http://gateway:7400/v1/status") or {}).get("workers", []))

    for balance in (100, 200):
        nodes = [start_service(network, name) for name in COMPOSE if "command" in COMPOSE[name]]
        wait_for("the cluster", lambda: workers() == 2 and http("http://gateway:7400/readyz"))
        reply = http("http://gateway:7400/v1/call/wallet/ada/deposit", {"amount": 100})
        assert reply["result"] == {"balance": balance}
        wait_for(
            "a checkpoint",
            lambda epoch=reply["position"][0]: (
                http("http://gateway:7400/v1/status")["checkpoint_epoch"] >= epoch
            ),
        )
        assert "ada" in str(http("http://gateway:7400/v1/entities/wallet"))
        assert http("http://runner:7600/readyz"), "it idles, since Larkspur has no actions"
        wait_for("a backup", lambda: http("http://backup:7600/readyz"))
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.process.wait(timeout=30)


def test_an_image_with_actions_has_them_run(network: Network) -> None:
    nodes = [start_service(network, it, "first-post") for it in COMPOSE if "command" in COMPOSE[it]]
    wait_for("the runner", lambda: http("http://runner:7600/readyz"))
    assert http("http://gateway:7400/v1/call/letter/a/post", {})["outcome"] == "committed"
    wait_for("the action", lambda: http("http://gateway:7400/v1/read/letter/a/stamp", {})["result"])
    for node in nodes:
        node.kill()
