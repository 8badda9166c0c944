"""A secured cluster on loopback, created with `sunlog init` and run with `sunlog serve`."""

import http.client
import json
import os
import shutil
import ssl
import subprocess
from pathlib import Path

from harness import BASE_PORT, SUNLOG, Cluster, run_sunlog

NINE_IDS = ["tokyo-1", "tokyo-2", "seoul-1", "frankfurt-1", "frankfurt-2", "london-1", "london-2",
            "virginia-1", "virginia-2"]


def prepare_released_program(directory):
    """Returns the launcher of cffc894: that of CFFC894_CHECKOUT, or of a clone in directory."""
    released = os.environ.get("CFFC894_CHECKOUT") or os.path.join(directory, "released")
    if not os.path.exists(released):
        subprocess.run(["git", "clone", "-q", ".", released], check=True)
        subprocess.run(["git", "-C", released, "checkout", "-q", "cffc894"], check=True)
    return os.path.join(released, "sunlog")


class Deployment(Cluster):
    def __init__(self, directory, cleanup, replica_count=9):
        super().__init__(directory)
        self.root = Path(directory)
        self.output_directory = self.root / "out"
        self.ids = NINE_IDS[:replica_count]
        self.peer_ports = {item: BASE_PORT + 3 * number for number, item in enumerate(self.ids)}
        self.fields = {"cluster_id": "tickets", "data_directory": str(self.root / "data")}
        self.processes = {}
        self.topology_options = []
        if replica_count == 3:
            (self.root / "topology.yaml").write_text("regions: {tokyo: 2, seoul: 1}\nrtt_ms: {tokyo: {seoul: 20}}\n")
            self.topology_options = ["--topology", self.root / "topology.yaml"]
        (self.root / "logs").mkdir()
        cleanup.callback(self.stop_cluster)

    def get_init_arguments(self, *options):
        addresses = {item: "127.0.0.1:%d" % port for item, port in self.peer_ports.items()}
        (self.root / "deployment.yaml").write_text(json.dumps(dict(self.fields, addresses=addresses)))
        return ["init", "--deployment", self.root / "deployment.yaml", "--out", self.output_directory,
                *self.topology_options, *options]

    def run_init(self, *options, check=True):
        return run_sunlog(*self.get_init_arguments(*options), check=check, program=self.program)

    def run_command(self, *arguments, check=True):
        endpoints = ",".join("127.0.0.1:%d" % (port - 1) for port in self.ports.values())
        return run_sunlog(*arguments, "--endpoints", endpoints, "--ca-file", self.output_directory / "client/ca.crt",
                          "--token-file", self.output_directory / "client/admin.token",
                          check=check, program=self.program)

    def copy_files(self):
        shutil.copytree(self.output_directory / "replicas", self.root / "etc", dirs_exist_ok=True)

    def load_client_credentials(self):
        self.tls_context = ssl.create_default_context(cafile=self.output_directory / "client/ca.crt")
        self.token = (self.output_directory / "client/admin.token").read_text().strip()

    def start_replica(self, replica_id):
        with open(self.root / "logs" / (replica_id + ".log"), "ab") as output:
            self.processes[replica_id] = subprocess.Popen(
                [self.program or SUNLOG, "serve", "--config", self.root / "etc" / replica_id / "sunlog.yaml"],
                env=dict(os.environ, SUNLOG_JAVA_OPTIONS="-Xmx384m -XX:TieredStopAtLevel=1"),
                stdout=output, stderr=output)
        self.ports[replica_id] = self.peer_ports[replica_id] + 2

    def restart_replica(self, replica_id):
        self.processes[replica_id].terminate()
        self.processes[replica_id].wait(40)
        self.start_replica(replica_id)

    def start_cluster(self):
        self.run_init()
        self.copy_files()
        self.load_client_credentials()
        for replica_id in self.ids:
            self.start_replica(replica_id)
        self.wait_until_ready(timeout_s=180)

    def stop_cluster(self):
        for process in self.processes.values():
            process.kill()
            process.wait()

    def send_request(self, replica_id, method, path, body, timeout_s):
        connection = http.client.HTTPSConnection("127.0.0.1", self.ports[replica_id], timeout=timeout_s,
                                                 context=self.tls_context)
        try:
            connection.request(method, path, None if body is None else json.dumps(body),
                               {"Authorization": "Bearer " + self.token})
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException) as error:
            return {"outcome": "unreachable", "message": repr(error)}
        finally:
            connection.close()

    def send_get(self, replica_id, path, timeout_s=8):
        return self.send_request(replica_id, "GET", path, None, timeout_s)

    def send_post(self, replica_id, path, body=None, timeout_s=8):
        return self.send_request(replica_id, "POST", path, body, timeout_s)
