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
        for node in nodes:
            node.terminate()
        for node in nodes:
            node.process.wait(timeout=30)
