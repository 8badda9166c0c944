"""Starts a cluster through `sunlog cluster`, whose relay can cut, delay and cap the links."""

import atexit
import json
import os
from pathlib import Path

from harness import BASE_PORT, REPLICA_JAVA_OPTIONS, SUNLOG, Cluster, run_sunlog


class LocalCluster(Cluster):
    """Has the requests of a Cluster. Its processes are not children, so use inject_fault on them."""

    def __init__(self, directory, topology, *options, java_options=REPLICA_JAVA_OPTIONS):
        self.directory = Path(directory)
        self.directory.mkdir()
        self.program = SUNLOG
        self.environment = dict(os.environ, SUNLOG_REPLICA_JAVA_OPTIONS=java_options,
                                SUNLOG_RUNTIME_DIRECTORY=str(self.directory / "runtime"))
        (self.directory / "runtime").mkdir()
        topology_path = self.directory / "topology.yaml"
        topology_path.write_text(topology)
        self.cluster_directory = self.directory / "cluster"
        atexit.register(self.stop_cluster)
        self.run_offline_command("cluster", "up", "--dir", self.cluster_directory, "--topology", topology_path,
                                 "--base-port", BASE_PORT, *options, timeout_s=300)
        description = self.read_description()
        self.ids = [replica["id"] for replica in description["replicas"]]
        self.gateway_ids = [gateway["id"] for gateway in description.get("gateways", [])]
        self.addresses = {member["id"]: member for member in self.list_members()}

    def read_description(self):
        return json.loads((self.cluster_directory / "cluster.json").read_text())

    def list_members(self):
        description = self.read_description()
        return description["replicas"] + description.get("gateways", [])

    def stop_cluster(self):
        if self.cluster_directory.exists():
            run_sunlog("cluster", "down", "--dir", self.cluster_directory, check=False, env=self.environment)

    def inject_fault(self, *arguments):
        self.run_offline_command("cluster", "fault", "--dir", self.cluster_directory, *arguments)

    def get_port(self, replica_id, listener):
        return int(self.addresses[replica_id][listener].rsplit(":", 1)[1])

    def get_pid(self, replica_id):
        return next(member["pid"] for member in self.list_members() if member["id"] == replica_id)

    def is_running(self, replica_id):
        return Path(f"/proc/{self.get_pid(replica_id)}/exe").exists()

    def get_log_path(self, replica_id):
        return self.cluster_directory / "logs" / f"{replica_id}.log"
