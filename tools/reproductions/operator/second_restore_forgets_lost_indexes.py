#!/usr/bin/env python3
"""After a second restore, an index that the first one lost has no `lost_after`.

--control: there is no second restore.
"""
import os

from harness import BASE_PORT, IS_CONTROL, Session, log_step, run_scenario, run_sunlog, start_cluster


def restore_twice(directory, cleanup):
    options = ["--topology", "topologies/three.yaml"]
    cluster = start_cluster(directory, cleanup, *options)
    expected_losses = {}
    for number in range(1, 2 if IS_CONTROL else 3):
        path = os.path.join(directory, "%d.backup" % number)
        session = Session(cluster, "tokyo-1")
        expected_losses[session.send_write("/v1/log", data="AA==")["index"]] = False
        run_sunlog("backup", path, "--endpoints", "127.0.0.1:%d" % (cluster.ports["seoul-1"] - 1))
        expected_losses[session.send_write("/v1/log", data="AA==")["index"]] = True
        cluster = start_cluster(directory, cleanup, *options, "--restore", path,
                                name="restored-%d" % number, base_port=BASE_PORT + 150 * number)
    violations = []
    for replica_id in cluster.ports:
        for index, is_lost in expected_losses.items():
            page = cluster.send_get(replica_id, "/v1/log?limit=1&from=%d" % index)
            log_step(replica_id, page)
            if page.get("reason") != "log_compacted" or ("lost_after" in page) != is_lost:
                violations.append("%s has lost_after %s at index %d" % (replica_id, page.get("lost_after"), index))
    return violations


run_scenario(restore_twice)
