"""Renders the chart, and starts its pods as a kubelet would, from their specifications alone."""

import re
import subprocess
from pathlib import Path
from typing import Any

import yaml

from conftest import CHART, ENTRYPOINT, PROGRAMS, http
from containers import Network


def render(release: str, values: dict[str, Any]) -> str:
    command = ["helm", "template", release, CHART, "--kube-version=1.32.0", "--values=-"]
    return subprocess.check_output(command, input=yaml.safe_dump(values), text=True)


def find(manifests: str, kind: str, role: str | None = None) -> Any:
    for manifest in yaml.safe_load_all(manifests):
        labels = manifest["metadata"].get("labels", {})
        if manifest["kind"] == kind and labels.get("app.kubernetes.io/component") == role:
            return manifest
    raise KeyError(kind, role)


class Pod:
    """A Secret is a folder with a file for each key. An image is a version of `editions`."""

    def __init__(
        self, network: Network, owner: Any, suffix: str, secrets: dict[str, Path], machine: str = ""
    ) -> None:
        spec = owner["spec"]["template"]["spec"]
        [self.spec] = spec["containers"]
        self.name = f"{owner['metadata']['name']}-{suffix}"
        service = owner["spec"].get("serviceName")
        host = f"{self.name}.{service}" if service else self.name
        fields = {
            "metadata.name": self.name,
            "status.podIP": network.address(host),
            "spec.nodeName": machine,
            "metadata.labels['apps.kubernetes.io/pod-index']": suffix,
            # Kubernetes gives an empty text for a label that the pod lacks.
            "metadata.labels['topology.kubernetes.io/zone']": "",
        }

        environment = {}
        for source in self.spec.get("envFrom", []):
            files = secrets[source["secretRef"]["name"]].iterdir()
            environment |= {file.name: file.read_text() for file in files}
        for variable in self.spec["env"]:
            field = variable.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            environment[variable["name"]] = fields[field] if field else variable["value"]
        args = [re.sub(r"\$\((\w+)\)", lambda it: environment[it[1]], a) for a in self.spec["args"]]

        volumes = {
            volume["name"]: secrets[volume["secret"]["secretName"]]
            if "secret" in volume
            else network.new_folder(f"{self.name}-{volume['name']}")
            for volume in spec["volumes"]
        }
        for claim in owner["spec"].get("volumeClaimTemplates", []):
            name = claim["metadata"]["name"]
            volumes[name] = network.new_folder(f"{name}-{self.name}")
        mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in self.spec["volumeMounts"]}
        # The program's file name selects its version.
        program = f"/app/{self.spec['image']}"
        mounts[program] = PROGRAMS / "editions"
        self.container = network.start(
            host, [*ENTRYPOINT[:-1], program, *args], environment, mounts
        )
        self.environment = environment
        self.grace = spec.get("terminationGracePeriodSeconds", 30)

    def url(self, port: str = "http") -> str:
        [number] = [it["containerPort"] for it in self.spec["ports"] if it["name"] == port]
        return f"https://{self.container.address}:{number}"

    def passes(self, probe: str) -> bool:
        assert self.container.process.poll() is None, f"{self.name} has exited"
        request = self.spec[probe]["httpGet"]
        assert request["scheme"] == "HTTPS"
        return http(self.url(request["port"]) + request["path"]) is not None

    def has_started(self) -> bool:
        command = self.spec["startupProbe"]["exec"]["command"]
        return self.container.run(command, self.environment) == 0

    def is_ready(self) -> bool:
        return self.passes("readinessProbe")

    def delete(self) -> int:
        """Returns the exit status. It is an error if the pod outlasts its grace period."""
        self.container.terminate()
        return self.container.process.wait(timeout=self.grace)
