"""Replicas that run `sunlog serve` of either build. Run from a checkout, with RELEASED_CHECKOUT set."""
import os, sys
from fault_harness import *

OLD, NEW = "old", "new"
CHECKOUTS = {OLD: Path(os.environ.get("RELEASED_CHECKOUT", "RELEASED_CHECKOUT-is-unset")), NEW: Path.cwd()}


class ServeCluster(Cluster):
    def __init__(self, replica_count=3, build=NEW, settings=None, volume_mib=0, heap="512m"):
        super().__init__()
        self.ids = REPLICA_IDS[:replica_count]
        base_port = int(os.environ["BASE_PORT"])
        self.ports = {replica: base_port + 4 * number + 2 for number, replica in enumerate(self.ids)}
        self.peer_ports = {replica: port - 2 for replica, port in self.ports.items()}
        self.builds = dict.fromkeys(self.ids, build)
        self.settings, self.volume_mib, self.cluster_id, self.heap = dict(settings or {}), volume_mib, "first", heap
        self.environment = {**os.environ, "SUNLOG_RUNTIME_DIRECTORY": str(self.root)}

    def start_cluster(self):
        for name in ("logs", "config"):
            (self.directory / name).mkdir(parents=True)
        for replica in self.ids:
            self.get_volume(replica).mkdir()
            if self.volume_mib:  # Needs `unshare -m`.
                subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.volume_mib}m", "none", self.get_volume(replica)], check=True)
        self.write_configurations()
        self.start_replicas(*self.ids)
        self.wait_until_ready()

    def __exit__(self, *_):
        self.kill_replicas(*self.pids)
        if log_directory := os.environ.get("LOG_OUTPUT_DIRECTORY"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        for replica in self.ids if self.volume_mib else ():
            subprocess.run(["umount", self.get_volume(replica)])
        shutil.rmtree(self.root, ignore_errors=True)

    def get_volume(self, replica):
        return self.directory / replica

    def get_data_directory(self, replica):
        return self.get_volume(replica) / "data"

    def get_endpoints(self, *replicas):
        return ",".join(f"127.0.0.1:{self.ports[replica] - 1}" for replica in replicas or self.ids)

    def write_configurations(self, *replicas):
        for replica in replicas or self.ids:
            temporary = self.root / "configuration.tmp"
            temporary.write_text(json.dumps({
                "cluster_id": self.cluster_id, "replica_id": replica, "data_directory": str(self.get_data_directory(replica)),
                "listen": {"peer": f"127.0.0.1:{self.peer_ports[replica]}", "grpc": self.get_endpoints(replica),
                           "http": f"127.0.0.1:{self.ports[replica]}"},
                "replicas": [{"id": peer, "region": peer.split("-")[0], "peer": f"127.0.0.1:{self.peer_ports[peer]}"} for peer in self.ids],
                "settings": self.settings}))
            temporary.rename(self.get_configuration_path(replica))

    def start_cli(self, *arguments, build=NEW):
        return subprocess.Popen([CHECKOUTS[build] / "sunlog", *map(str, arguments)], env=self.environment, text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run_cli(self, *arguments, build=NEW):
        return subprocess.run([CHECKOUTS[build] / "sunlog", *map(str, arguments)], env=self.environment,
                              capture_output=True, text=True, timeout=300)

    def start_replicas(self, *replicas, build=None):
        for replica in replicas:
            self.builds[replica] = build or self.builds[replica]
            with open(self.directory / "logs" / f"{replica}.log", "ab", buffering=0) as output:
                output.write(f"--- start of the {self.builds[replica]} build at {time.monotonic() - START_TIME:.1f}\n".encode())
                self.children[replica] = subprocess.Popen(
                    [CHECKOUTS[self.builds[replica]] / "sunlog", "serve", "--config", self.get_configuration_path(replica)],
                    env={**self.environment, "SUNLOG_JAVA_OPTIONS": f"-Xmx{self.heap} -XX:TieredStopAtLevel=1"},
                    cwd=self.directory, stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            self.pids[replica] = self.children[replica].pid

    def restart_replica(self, replica, build=None):
        self.kill_replicas(replica, signal_number=signal.SIGTERM)
        self.start_replicas(replica, build=build)
        self.wait_until_ready([replica])
