"""K31: on a Kafka with its default timeouts, one broker after another is frozen. Calls must commit within 30 s."""
from replicated import Replicated
from rig import *

DEFAULTS = {
    "broker.session.timeout.ms": 9000,
    "broker.heartbeat.interval.ms": 2000,
    "controller.quorum.fetch.timeout.ms": 2000,
    "controller.quorum.election.timeout.ms": 1000,
    "controller.quorum.election.backoff.max.ms": 1000,
    "controller.quorum.request.timeout.ms": 2000,
    "controller.socket.timeout.ms": 30000,
    "replica.lag.time.max.ms": 30000,
    "replica.fetch.wait.max.ms": 500,
    "replica.fetch.backoff.ms": 1000,
    "replica.socket.timeout.ms": 30000,
    "request.timeout.ms": 30000,
    "socket.connection.setup.timeout.ms": 10000,
    "socket.connection.setup.timeout.max.ms": 30000,
}

with Replicated() as cluster:
    def wait_for_a_commit(patience: float) -> float:
        began = time.time()
        cluster.insist("wallet", "w", "deposit", {"amount": 1}, patience=patience)
        return round(time.time() - began, 1)

    cluster.begin("--on-kafka")
    settings, brokers = f"{cluster.dir}/kafka.properties", cluster.named("log")
    with open(settings, "w") as file:
        file.writelines(f"{name}={value}\n" for name, value in DEFAULTS.items())
    for name in brokers:
        cluster.nodes[name]["command"] += ["--properties", settings]
    cluster.kill(*brokers)
    cluster.revive(*brokers)
    wait_for_a_commit(90) < 90 or could_not_run("the brokers did not come back")

    waits: list[float] = []
    while brokers and max(waits, default=0) <= 30:
        time.sleep(10)
        frozen = cluster.pids(brokers.pop())
        for pid in frozen:
            kill(pid, signal.SIGSTOP)
        waits.append(wait_for_a_commit(31))
        for pid in frozen:
            kill(pid, signal.SIGCONT)
    verdict(max(waits) <= 30, f"calls waited for {waits} s")
