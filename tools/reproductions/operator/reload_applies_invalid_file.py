#!/usr/bin/env python3
"""A running replica applies the peer addresses of a configuration file that `serve` refuses, without a warning.

The file is that of another cluster with the same topology. --control: the file is also malformed YAML.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, log_step, require_condition, run_scenario, run_sunlog


def copy_foreign_file(directory, cleanup):
    cluster = Deployment(directory, cleanup, 3)
    cluster.start_cluster()
    (cluster.root / "staging").mkdir()
    staging = Deployment(cluster.root / "staging", cleanup, 3)
    staging.fields["cluster_id"] = "staging"
    staging.peer_ports = {item: port + 100 for item, port in staging.peer_ports.items()}
    staging.run_init()
    path = cluster.root / "etc/seoul-1/sunlog.yaml"
    path.write_text((staging.output_directory / "replicas/seoul-1/sunlog.yaml").read_text() + "[" * IS_CONTROL)
    start = run_sunlog("serve", "--config", path, check=False, timeout_s=60)
    require_condition(start.returncode != 0, "serve accepted the file")
    log_step("serve refuses the file:", start.stderr.strip())
    time.sleep(10)
    log_step([line for line in cluster.read_log_file("seoul-1").splitlines() if "eload" in line])
    status = cluster.get_status("seoul-1")
    return [] if status["ready"] else ["seoul-1 applied the invalid file, and is %s" % status["not_ready_reason"]]


run_scenario(copy_foreign_file)
