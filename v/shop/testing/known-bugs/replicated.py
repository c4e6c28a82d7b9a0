"""A cluster with a replicated log and Ceph, whose nodes are killed and started one by one."""
import json, os, subprocess, time
import rig

class Replicated(rig.Cluster):
    """A node's processes are found by the file that their output goes to, as `up` itself does."""

    def __init__(self):
        super().__init__(rig.LARKSPUR)
        self.dir = os.path.realpath(self.dir)

    def begin(self, *options):
        if not self.start(1, "--replicated", "--no-restart", "--partitions", "16", *options, wait=120):
            rig.could_not_run("the cluster did not start")
        self.nodes = {node["name"]: node for node in json.load(open(f"{self.dir}/cluster.json"))["processes"]}

    def named(self, *roles):
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def pids(self, *names):
        """Without names, those of every node."""
        starts, found = tuple(f"{self.dir}/logs/{name}.log" for name in names) or f"{self.dir}/logs/", []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            try:
                found += [int(pid)] * os.readlink(f"/proc/{pid}/fd/2").startswith(starts)
            except OSError:
                pass
        return found

    def kill(self, *names):
        while pids := self.pids(*names):
            for pid in pids:
                rig.kill(pid)
            time.sleep(0.5)

    def revive(self, *names):
        for name in names:
            with open(f"{self.dir}/logs/{name}.log", "a") as log:
                subprocess.Popen(self.nodes[name]["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def data(self, name):
        return f"{self.nodes[name]['data_dir']}/data"

    def crash(self):
        super().crash()
        self.kill()
