"""Starts clusters of real processes through ./sunlog, and calls them over HTTP."""

import atexit
import base64
import functools
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

SUNLOG = Path(__file__).resolve().parents[2] / "sunlog"
BASE_PORT = int(os.environ.get("BASE_PORT", "20000"))
PORTS_PER_TEST = 100
REPLICA_JAVA_OPTIONS = "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
# `unreachable` is the harness's outcome for a connection error.
INDEFINITE_OUTCOMES = ("unknown", "unreachable")


class SetupError(Exception):
    """A step failed before the assertion. unittest reports it as an error, not as a failure."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def poll_until(get_value, timeout_s, interval_s=0.1):
    """Returns the first true result of get_value, or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := get_value():
            return value
        time.sleep(interval_s)
    return None


def wait_until(get_value, description, timeout_s=60, interval_s=0.1):
    value = poll_until(get_value, timeout_s, interval_s)
    require_condition(value, f"timeout of {timeout_s} s while waiting for {description}")
    return value


def run_sunlog(*arguments, check=True, program=SUNLOG, timeout_s=120, **options):
    """Runs a command to its end. options go to subprocess.run."""
    options.setdefault("stdout", subprocess.PIPE)
    result = subprocess.run([program, *map(str, arguments)], stderr=subprocess.PIPE,
                            encoding="utf-8", timeout=timeout_s, **options)
    require_condition(not check or result.returncode == 0,
                      f"{result.args} exited with {result.returncode}: {result.stderr}")
    return result


def prepare_program(program):
    """Builds the checkout of program, and waits for the class archive of that build."""
    run_sunlog("serve", "--help", program=program, timeout_s=900)
    build = max((program.parent / ".sunlog-builds").glob("*-cli"), key=os.path.getmtime)
    time.sleep(0.5)
    wait_until(lambda: not any(build.glob("*.jsa.tmp")), f"the class archive of {program}", 300)


class Cluster:
    """Replicas a-1, a-2 and so on, each of which is a child process that runs `sunlog serve`."""

    def __init__(self, directory, replica_count, settings=None, cluster_id="test"):
        self.directory = Path(directory)
        self.ids = [f"a-{index + 1}" for index in range(replica_count)]
        self.peer_ports = {item: BASE_PORT + 3 * index for index, item in enumerate(self.ids)}
        self.program = SUNLOG
        self.java_options = REPLICA_JAVA_OPTIONS
        self.command_prefixes = {}
        self.processes = {}
        # unittest skips its cleanups if it cannot write its output.
        atexit.register(self.kill_replicas)
        for name in ("config", "data", "logs", "runtime"):
            (self.directory / name).mkdir(parents=True)
        self.environment = dict(os.environ, SUNLOG_RUNTIME_DIRECTORY=str(self.directory / "runtime"))
        self.write_configurations(cluster_id, settings or {})

    def write_configurations(self, cluster_id, settings):
        replicas = [{"id": item, "region": "a", "peer": self.get_address(item, "peer")}
                    for item in self.ids]
        for item in self.ids:
            self.get_configuration_path(item).write_text(json.dumps({
                "cluster_id": cluster_id, "replica_id": item, "replicas": replicas,
                "data_directory": str(self.get_data_directory(item)), "settings": settings,
                "listen": {name: self.get_address(item, name) for name in ("peer", "grpc", "http")}}))

    def update_settings(self, replica_id, **settings):
        path = self.get_configuration_path(replica_id)
        configuration = json.loads(path.read_text())
        configuration["settings"].update(settings)
        path.write_text(json.dumps(configuration))

    def get_port(self, replica_id, listener):
        return self.peer_ports[replica_id] + ("peer", "grpc", "http").index(listener)

    def get_address(self, replica_id, listener):
        return f"127.0.0.1:{self.get_port(replica_id, listener)}"

    def get_configuration_path(self, replica_id):
        return self.directory / "config" / f"{replica_id}.json"

    def get_data_directory(self, replica_id):
        return self.directory / "data" / replica_id

    def get_log_path(self, replica_id):
        return self.directory / "logs" / f"{replica_id}.log"

    def start_replicas(self, *replica_ids):
        """Starts self.program. Here and below, no replica_ids means all replicas."""
        for item in replica_ids or self.ids:
            require_condition(not self.is_running(item), f"{item} is already running")
            with open(self.get_log_path(item), "ab") as log_file:
                self.processes[item] = subprocess.Popen(
                    [*self.command_prefixes.get(item, ()), self.program, "serve", "--config",
                     self.get_configuration_path(item)],
                    stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, umask=0o022,
                    env=dict(self.environment, SUNLOG_JAVA_OPTIONS=self.java_options))

    def is_running(self, replica_id):
        return replica_id in self.processes and self.processes[replica_id].poll() is None

    def send_signal(self, signal_number, *replica_ids):
        for item in replica_ids or self.processes:
            self.processes[item].send_signal(signal_number)

    def stop_replicas(self, *replica_ids, signal_number=signal.SIGTERM):
        """Returns the exit codes."""
        self.send_signal(signal_number, *replica_ids)
        return [self.processes[item].wait(60) for item in replica_ids or self.processes]

    def kill_replicas(self, *replica_ids):
        self.stop_replicas(*replica_ids, signal_number=signal.SIGKILL)

    def wipe_replicas(self, *replica_ids):
        self.kill_replicas(*replica_ids)
        for item in replica_ids or self.ids:
            shutil.rmtree(self.get_data_directory(item))

    def delete_watermarks(self):
        """Empties the runtime directory, as a reboot of all machines does."""
        for path in (self.directory / "runtime").iterdir():
            shutil.rmtree(path)

    def find_log_lines(self, replica_id, text):
        lines = self.get_log_path(replica_id).read_text(errors="replace").splitlines()
        return [line for line in lines if text in line]

    def get_client_options(self):
        return ["--endpoints", ",".join(self.get_address(item, "grpc") for item in self.ids)]

    def run_command(self, *arguments, **options):
        return self.run_offline_command(*arguments, *self.get_client_options(), **options)

    def run_offline_command(self, *arguments, **options):
        return run_sunlog(*arguments, program=self.program, env=self.environment, **options)

    def open_connection(self, replica_id, timeout_s):
        return http.client.HTTPConnection("127.0.0.1", self.get_port(replica_id, "http"), timeout_s)

    def send_request(self, replica_id, method, path, body=None, timeout_s=8, headers=None):
        """Returns the JSON response of one attempt."""
        connection = self.open_connection(replica_id, timeout_s)
        try:
            connection.request(method, path, None if body is None else json.dumps(body), headers or {})
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException) as error:
            return {"outcome": "unreachable", "message": repr(error)}
        finally:
            connection.close()

    def resend_request(self, replica_id, method, path, body=None):
        """Repeats the request until it has a definite outcome."""
        deadline = time.monotonic() + 90
        while True:
            response = self.send_request(replica_id, method, path, body)
            if response["outcome"] not in INDEFINITE_OUTCOMES:
                return response
            require_condition(time.monotonic() < deadline,
                              f"{method} {path} at {replica_id} returned {response} after 90 s")
            time.sleep(0.05)

    def read_resource(self, path, replica_id="a-1"):
        return self.resend_request(replica_id, "GET", path)

    def send_change(self, name, **fields):
        response = self.resend_request("a-1", "POST", f"/v1/admin/{name}", fields)
        require_condition(response["outcome"] == "ok", f"the change {name} returned {response}")

    def get_status(self, replica_id):
        return self.send_request(replica_id, "GET", "/v1/status", timeout_s=2)

    def wait_for_leader(self, *replica_ids):
        def find_leader():
            for item in replica_ids or self.ids:
                status = self.get_status(item)
                if status.get("role") == "leader" and status.get("ready"):
                    return item
            return None
        return wait_until(find_leader, f"a leader among {replica_ids or self.ids}")

    def wait_until_ready(self, *replica_ids):
        awaited_ids = replica_ids or self.ids

        def is_ready(replica_id):
            exited_ids = [item for item in awaited_ids if not self.is_running(item)]
            require_condition(not exited_ids, f"{exited_ids} exited before they were ready")
            return self.get_status(replica_id).get("ready")

        for item in awaited_ids:
            wait_until(lambda: is_ready(item), f"the readiness of {item}", 120)

    def confirm_recovery(self):
        wait_until(lambda: self.run_command("recover", "--confirm", check=False).returncode == 0,
                   "the recovery", 120)
        self.wait_until_ready()

    def read_feed(self, replica_id, from_index=1):
        entries = []
        while True:
            page = self.read_resource(f"/v1/log?from={from_index}&limit=10000", replica_id)
            require_condition(page["outcome"] == "ok", f"the feed of {replica_id} returned {page}")
            entries += page["entries"]
            from_index = page["next_index"]
            if from_index > page["index"]:
                return entries

    def list_order_ids(self, event_id, replica_id="a-1"):
        order_ids, query = [], ""
        while True:
            page = self.read_resource(f"/v1/events/{event_id}/orders{query}", replica_id)
            require_condition(page["outcome"] == "ok", f"the orders of {event_id} returned {page}")
            order_ids += [order["order_id"] for order in page["orders"]]
            if not page.get("next_page_token"):
                return order_ids
            query = "?page_token=" + page["next_page_token"]


class SecuredCluster(Cluster):
    """A Cluster with TLS and tokens, whose files `sunlog init` writes into output_directory."""

    def write_configurations(self, cluster_id, settings):
        self.deployment = {"cluster_id": cluster_id, "settings": settings,
                           "data_directory": str(self.directory / "data")}
        self.output_directory = self.directory / "init"
        (self.directory / "topology.yaml").write_text(f"regions: {{a: {len(self.ids)}}}\n")

    def write_deployment(self):
        """Writes the deployment file, and returns the arguments of `sunlog init` for it."""
        addresses = {item: self.get_address(item, "peer") for item in self.ids}
        path = self.directory / "deployment.yaml"
        path.write_text(json.dumps(dict(self.deployment, addresses=addresses)))
        return ["init", "--deployment", path, "--out", self.output_directory,
                "--topology", self.directory / "topology.yaml"]

    def install_files(self):
        """Runs `sunlog init`, and copies each replica's files."""
        run_sunlog(*self.write_deployment())
        shutil.copytree(self.output_directory / "replicas", self.directory / "config",
                        dirs_exist_ok=True)

    def get_configuration_path(self, replica_id):
        return self.directory / "config" / replica_id / "sunlog.yaml"

    def read_token(self, name):
        return (self.output_directory / "client" / f"{name}.token").read_text().strip()

    def get_client_options(self):
        client_directory = self.output_directory / "client"
        return [*super().get_client_options(), "--ca-file", client_directory / "ca.crt",
                "--token-file", client_directory / "admin.token"]

    def open_connection(self, replica_id, timeout_s):
        context = ssl.create_default_context(cafile=self.output_directory / "client" / "ca.crt")
        return http.client.HTTPSConnection("127.0.0.1", self.get_port(replica_id, "http"),
                                           timeout=timeout_s, context=context)

    def send_request(self, replica_id, method, path, body=None, timeout_s=8, headers=None):
        headers = headers or {"Authorization": "Bearer " + self.read_token("admin")}
        return super().send_request(replica_id, method, path, body, timeout_s, headers)


class Session:
    """A client id and its sequence, at one replica."""

    def __init__(self, cluster, replica_id="a-1"):
        self.cluster = cluster
        self.replica_id = replica_id
        self.client_id = cluster.resend_request(replica_id, "POST", "/v1/clients")["client_id"]
        self.sequence = 0
        self.last_body = None

    def send_write(self, path, **fields):
        self.sequence += 1
        self.last_body = dict(fields, client_id=self.client_id, sequence=self.sequence)
        return self.cluster.resend_request(self.replica_id, "POST", path, self.last_body)

    def require_write(self, path, **fields):
        response = self.send_write(path, **fields)
        require_condition(response["outcome"] == "ok", f"POST {path} returned {response}")
        return response

    def create_event(self, event_id="gig", seat_count=1000):
        return self.require_write("/v1/events", event_id=event_id,
                                  sections=[{"name": "floor", "seats": seat_count}])

    def order_seat(self, seat, event_id="gig", buyer="ada", **fields):
        """Returns the order id."""
        return self.require_write(f"/v1/events/{event_id}/orders", buyer=buyer, seats=[seat],
                                  **fields)["order_id"]

    def append_records(self, size_mib):
        """Appends incompressible records of 64 KiB, and returns their data by index."""
        records = {}
        for _ in range(size_mib * 16):
            data = base64.b64encode(os.urandom(64 << 10)).decode()
            records[self.require_write("/v1/log", data=data)["index"]] = data
        return records


def mark_slow(test):
    """Excludes a test method or class from `run.py --quick`."""
    test.is_slow = True
    return test


def expect_failure(bug_id):
    """Like unittest.expectedFailure, but any exception other than AssertionError is an error."""
    def raise_error(error):
        raise error

    def decorate_test(test):
        @unittest.expectedFailure
        @functools.wraps(test)
        def run_test(self):
            try:
                test(self)
            except AssertionError as failure:
                print(f"expected failure {bug_id}: {failure}")
                raise
            except unittest.SkipTest:
                raise
            except BaseException as error:
                # unittest expects no failure of a cleanup.
                self.addCleanup(raise_error, error)
        return run_test
    return decorate_test


class SystemTest(unittest.TestCase):
    """Gives each test a temporary directory, and ends the processes that the test has started."""

    def setUp(self):
        # unittest runs the cleanups after SystemExit, but not after KeyboardInterrupt. With a
        # handler, child processes also get the default action even if this one ignored SIGINT.
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            signal.signal(signal_number, lambda number, _: sys.exit(f"signal {number}"))
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="sunlog-test-")))

    def create_cluster(self, replica_count=3, name="cluster", cluster_class=Cluster, **options):
        """Returns a stopped cluster. All clusters of a test have the same ports."""
        cluster = cluster_class(self.directory / name, replica_count, **options)
        self.addCleanup(print_logs, cluster)
        self.addCleanup(cluster.kill_replicas)
        return cluster

    def start_cluster(self, replica_count=3, program=SUNLOG, **options):
        cluster = self.create_cluster(replica_count, **options)
        cluster.program = program
        if isinstance(cluster, SecuredCluster):
            cluster.install_files()
        cluster.start_replicas()
        cluster.wait_until_ready()
        return cluster

    def start_process(self, command, **options):
        process = self.enterContext(subprocess.Popen(command, encoding="utf-8", **options))
        self.addCleanup(process.kill)
        return process

    def assert_records(self, cluster, replica_id, records):
        """Asserts that the replica's feed has records, a result of Session.append_records."""
        served = {entry["index"]: entry["write"]["request"].get("data")
                  for entry in cluster.read_feed(replica_id, min(records)) if "write" in entry}
        self.assertEqual([index for index, data in records.items() if served.get(index) != data], [],
                         f"indexes that are missing or wrong at {replica_id}")


def print_logs(cluster):
    """run.py shows this output only for a test that has failed."""
    for item in cluster.processes:
        print(f"--- the last lines of {cluster.get_log_path(item)}")
        for line in cluster.find_log_lines(item, "")[-15:]:
            print(line[:400])
