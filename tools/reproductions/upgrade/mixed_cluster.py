"""A cluster that runs either RELEASED_CHECKOUT's build or the working directory's."""
import hashlib

from fault_harness import *

OLD, NEW = "old", "new"
CHECKOUTS = {OLD: Path(os.environ.get("RELEASED_CHECKOUT", "RELEASED_CHECKOUT-is-unset")).resolve(), NEW: Path.cwd()}


class MixedCluster(Cluster):
    """Starts on initial_build. Each restart runs `sunlog serve` of the checkout in `builds`."""

    def __init__(self, *arguments, initial_build=OLD, **options):
        require_condition((CHECKOUTS[OLD] / "sunlog").exists(), "RELEASED_CHECKOUT must name a checkout")
        subprocess.run(["./sunlog", "--help"], check=True, stdout=subprocess.DEVNULL)
        super().__init__(*arguments, **options)
        self.initial_build = initial_build
        self.builds = dict.fromkeys(REPLICA_IDS, initial_build)

    def run_cli(self, *arguments, build=None):
        build = build or self.initial_build
        return subprocess.run([CHECKOUTS[build] / "sunlog", *map(str, arguments)], env=self.get_environment(),
                              capture_output=True, text=True, timeout=600, start_new_session=True)

    def get_environment(self):
        return {**self.environment, "SUNLOG_RUNTIME_DIRECTORY": str(self.root)}

    def get_endpoint(self, replica):
        return f"127.0.0.1:{self.ports[replica] - 1}"

    def start_replicas(self, *replicas, build=None):
        for replica in replicas:
            self.builds[replica] = build or self.builds[replica]
            java_options = self.environment["SUNLOG_REPLICA_JAVA_OPTIONS"] + " -XX:TieredStopAtLevel=1"
            with open(self.directory / "logs" / f"{replica}.log", "ab", buffering=0) as output:
                output.write(f"--- start of the {self.builds[replica]} build\n".encode())
                self.children[replica] = subprocess.Popen(
                    [CHECKOUTS[self.builds[replica]] / "sunlog", "serve", "--config", self.get_configuration_path(replica)],
                    env={**self.get_environment(), "SUNLOG_JAVA_OPTIONS": java_options}, cwd=self.directory,
                    stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                    start_new_session=True)  # As in `cluster up`: Linux divides CPU time between process sessions.
            self.pids[replica] = self.children[replica].pid

    def read_feed(self, replica):
        entries, index = [], 1
        while True:
            page = self.read_with_retries(replica, f"/v1/log?from={index}&limit=10000")
            if page["outcome"] != "ok":
                log_step(replica, page)
                return entries
            for entry in page["entries"]:
                request = entry.get("write", {}).get("request", {})
                if "data" in request:
                    request["data"] = hashlib.md5(request["data"].encode()).hexdigest()
                entries.append(entry)
            index = page["next_index"]
            if index > page["index"]:
                return entries
