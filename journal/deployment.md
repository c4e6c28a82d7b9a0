# Containers, and testing them without a container engine

## The problem

Nothing shipped for Docker or Kubernetes, and the machines that build this project have neither. Manifests that are only read over tend to be wrong in small ways:
a flag that does not exist, a probe on the wrong port, a write to a read-only folder.

## Workers are a Deployment

| option | for | against |
|---|---|---|
| StatefulSet | Stable names, so a restarted pod keeps its partitions. | It cannot start a second set beside the first, so it cannot load a new version first. |
| one StatefulSet for each version | It can. | The operator must remove the old one in a second step, and an autoscaler has to follow. |
| Deployment with a surge of 100% | One `helm upgrade` starts all new workers, and removes an old one only when a new one is ready. | A replaced pod has a new name, so its partitions are placed anew. |

Workers have no disks, and a new process must load its partitions whatever its name is. So the stable name is worth little, and we chose the Deployment.

A worker is ready only once it runs with partitions. If it were ready as soon as it listened, Kubernetes would remove the old workers before the new ones had been checked.

The version changes only when a Job runs `upgrade`. We first wanted the new workers to take over by themselves. But an old pod that restarts would then take the cluster back. The Job is an ordinary one and not a Helm hook,
because `--wait` would run the hook after the pods were ready, and they are not ready until it has run.

## How the manifests are tested

Validating against schemas finds misspelled fields, and nothing about our own flags. So the tests also start every container as a process in its own namespaces, from the rendered manifest and nothing else.
That takes about 200 lines and 35 s. [The documentation](../docs/operations/containers.md#what-has-been-tested) lists what this cannot show.

Reading the code for these manifests showed two gaps. Workers had no health endpoints. And gateways and coordinators rely on the default action for SIGTERM, which process 1 does not get, so the images start with `tini`.

## The store in the Compose file

Ceph needs several daemons and a block device, which is too much for a first try. Versity's S3 gateway is one Go program that keeps objects as files, so the tests can build exactly the version that the file names.
It has no option to fsync, which is why the Compose file is only for development.
