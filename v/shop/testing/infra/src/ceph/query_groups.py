"""Prints `ceph pg GROUP query` for each GROUP, one a line. The `ceph` program takes too long to start for each."""

import json
import sys

import rados

config, seconds, *groups = sys.argv[1:]
timeouts = dict.fromkeys(["client_mount_timeout", "rados_mon_op_timeout", "rados_osd_op_timeout"], seconds)
with rados.Rados(conffile=config, conf=timeouts) as store:
    for group in groups:
        status, report, complaint = store.pg_command(group, json.dumps({"prefix": "query", "pgid": group}), b"")
        if status != 0:
            sys.exit(f"placement group {group} does not answer ({status}): {complaint}")
        print(json.dumps(json.loads(report)))
