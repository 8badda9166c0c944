"""Runs a local cluster of unchanged replicas, and injects process, link and disk faults.

The working directory must be a checkout. BASE_PORT is the first of up to 200 ports. Needs gcc.
"""
import base64
import http.client
import json
import mmap
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

WRITE, SYNC, RENAME, UNLINK, READ = 1, 2, 4, 8, 16
MODIFY = WRITE | SYNC | RENAME | UNLINK
NONE, HANG, FAIL_EIO, FAIL_ENOSPC, KILL, POWER_LOSS, DELAY, FAIL_SECTOR = range(8)
REPLICA_IDS = ["tokyo-1", "tokyo-2", "seoul-1", "frankfurt-1", "frankfurt-2",
               "london-1", "london-2", "virginia-1", "virginia-2"]
THREE_REPLICAS = "regions: {tokyo: 2, seoul: 1}\nrtt_ms: {tokyo: {seoul: 20}}\n"
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


class SetupError(Exception):
    """A precondition of the scenario was not reached."""


def log_step(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


def poll_until(condition, timeout_s, interval_s=0.05):
    """Returns the first true value of condition(), or None after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if value := condition():
            return value
        time.sleep(interval_s)
    return None


def wait_until(condition, timeout_s, description, interval_s=0.05):
    value = poll_until(condition, timeout_s, interval_s)
    require_condition(value, f"timeout of {timeout_s} s: {description}")
    return value


class Cluster:
    """A cluster from `sunlog cluster up`. A restart repeats the replica's original command line."""

    def __init__(self, settings=(), arguments=(), topology=None):
        self.root = Path(tempfile.mkdtemp(prefix="sunlog-leads-"))
        self.directory = self.root / "cluster"
        self.arguments = ["--base-port", os.environ["BASE_PORT"], *arguments]
        if topology:
            (self.root / "topology.yaml").write_text(topology)
            self.arguments += ["--topology", self.root / "topology.yaml"]
        for setting in settings:
            self.arguments += ["--set", setting]
        self.pids, self.ports, self.commands, self.children, self.controls = {}, {}, {}, {}, {}
        self.connections = threading.local()

    def __enter__(self):
        try:
            self.start_cluster()
        except BaseException:
            self.__exit__()
            raise
        return self

    def start_cluster(self):
        library = self.root / "disk_faults.so"
        subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library,
                        Path(__file__).with_name("disk_faults.c"), "-ldl", "-lpthread"], check=True)
        (self.root / "faults").mkdir()
        for replica in REPLICA_IDS:
            with open(self.root / "faults" / replica, "w+b") as file:
                file.truncate(4096)
                self.controls[replica] = mmap.mmap(file.fileno(), 4096)
        self.environment = {"SUNLOG_REPLICA_JAVA_OPTIONS": "-Xmx1g", **os.environ, "LD_PRELOAD": str(library),
                            "DISK_FAULT_DIRECTORY": str(self.root / "faults")}
        result = self.run_cli("cluster", "up", "--dir", self.directory, *self.arguments)
        require_condition(result.returncode == 0, f"cluster up failed: {result.stderr}")
        for replica in json.loads((self.directory / "cluster.json").read_text())["replicas"]:
            self.pids[replica["id"]] = replica["pid"]
            self.ports[replica["id"]] = int(replica["http"].rsplit(":", 1)[1])
            self.commands[replica["id"]] = Path(f"/proc/{replica['pid']}/cmdline").read_text().split("\0")[:-1]
        self.ids = list(self.pids)

    def __exit__(self, *_):
        self.kill_replicas(*self.pids)
        if self.directory.exists():
            self.run_cli("cluster", "down", "--dir", self.directory)
            if log_directory := os.environ.get("LOG_OUTPUT_DIRECTORY"):
                shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def run_cli(self, *arguments):
        return subprocess.run(["./sunlog", *map(str, arguments)], env=self.environment,
                              capture_output=True, text=True, timeout=600, start_new_session=True)

    def inject_link_fault(self, *arguments):
        result = self.run_cli("cluster", "fault", "--dir", self.directory, *arguments)
        require_condition(result.returncode == 0, f"cluster fault {arguments} failed: {result.stderr}")

    def get_data_directory(self, replica):
        return self.directory / "data" / replica

    def read_process_log(self, replica):
        return (self.directory / "logs" / f"{replica}.log").read_text()

    def find_log_lines(self, replica, text):
        return [line for line in self.read_process_log(replica).splitlines() if text in line]

    def is_running(self, replica):
        if replica in self.children:
            return self.children[replica].poll() is None
        try:
            tasks = Path(f"/proc/{self.pids[replica]}/task")
            return any(str(self.root) in (task / "cmdline").read_text() for task in tasks.iterdir())
        except OSError:
            return False

    def send_signal(self, signal_number, *replicas):
        for pid in [self.pids[replica] for replica in replicas if self.is_running(replica)]:
            try:
                os.kill(pid, signal_number)
            except ProcessLookupError:
                pass

    def kill_replicas(self, *replicas, signal_number=signal.SIGKILL):
        self.send_signal(signal_number, *replicas)
        wait_until(lambda: not any(map(self.is_running, replicas)), 60, f"exit of {replicas}", 0.01)
        if not set(replicas) <= set(self.children):
            time.sleep(0.3)  # The exit of a process that is not a child is visible before its files close.

    def start_replicas(self, *replicas):
        for replica in replicas:
            with open(self.directory / "logs" / f"{replica}.log", "ab") as output:
                self.children[replica] = subprocess.Popen(
                    self.commands[replica], env=self.environment, stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                    start_new_session=True)  # As in `cluster up`: Linux divides CPU time between process sessions.
            self.pids[replica] = self.children[replica].pid

    def wipe_replicas(self, *replicas):
        self.kill_replicas(*replicas)
        for replica in replicas:
            shutil.rmtree(self.get_data_directory(replica))

    def set_disk_fault(self, replica, action, operations=MODIFY, name_pattern="", skip_count=0, delay_ms=0):
        """Applies action to the operations on files whose name contains name_pattern, after skip_count of them."""
        self.controls[replica][12:88] = struct.pack("iii64s", operations, skip_count, delay_ms, name_pattern.encode())
        self.controls[replica][8:12] = struct.pack("i", action)

    def set_unreadable_sector(self, replica, path, offset):
        """Makes reads of the sector at offset in the present inode of path fail with EIO."""
        self.controls[replica][104:120] = struct.pack("qq", path.stat().st_ino, offset)
        self.set_disk_fault(replica, FAIL_SECTOR, READ, path.name)

    def set_volume_size(self, replica, volume_bytes, other_file_bytes):
        """Makes statvfs report a volume that holds the data directory and other_file_bytes of other files."""
        self.controls[replica][88:104] = struct.pack("qq", volume_bytes, other_file_bytes)

    def get_configuration_path(self, replica):
        return self.directory / "config" / f"{replica}.json"

    def update_configuration(self, replica, **settings):
        path = self.get_configuration_path(replica)
        path.write_text(json.dumps({**json.loads(path.read_text()), **settings}))

    def set_wall_clock_offset(self, replica, offset_s):
        self.controls[replica][0:8] = struct.pack("q", offset_s)

    def send_request(self, replica, path, body=None, timeout_s=12):
        """Returns the response's JSON, or the outcome `unreachable`."""
        connections = self.connections.__dict__
        key = f"{replica}:{self.pids[replica]}:{timeout_s}"
        connection = connections.pop(key, None) or http.client.HTTPConnection(
            "127.0.0.1", self.ports[replica], timeout=timeout_s)
        try:
            connection.request("GET" if body is None else "POST", path, json.dumps(body).encode() if body else None)
            response = json.loads(connection.getresponse().read())
            connections[key] = connection
            return response
        except (OSError, ValueError, http.client.HTTPException) as error:
            connection.close()
            return {"outcome": "unreachable", "reason": repr(error)}

    def send_get(self, replica, path, timeout_s=12):
        return self.send_request(replica, path, timeout_s=timeout_s)

    def send_post(self, replica, path, body=None, timeout_s=12):
        return self.send_request(replica, path, body or {}, timeout_s)

    def read_with_retries(self, replica, path, body=None, timeout_s=40):
        def attempt_request():
            response = self.send_request(replica, path, body)
            return response if response["outcome"] not in ("unknown", "unreachable") else None
        return wait_until(attempt_request, timeout_s, f"a definite answer of {replica} to {path}")

    def get_status(self, replica):
        return self.send_request(replica, "/v1/status", timeout_s=2)

    def find_leader(self, replicas=None):
        statuses = [self.get_status(replica) for replica in replicas or self.ids]
        leaders = [(status["term"], status["id"]) for status in statuses if status.get("role") == "leader"]
        return max(leaders)[1] if leaders else None

    def wait_until_ready(self, replicas=None, timeout_s=90):
        replicas = replicas or self.ids
        wait_until(lambda: all(self.get_status(replica).get("ready") for replica in replicas),
                   timeout_s, f"readiness of {replicas}", 0.2)

    def move_leader(self, target):
        def attempt_move():
            if self.get_status(target).get("role") == "leader":
                return True
            self.send_request(target, "/v1/admin/leader", {"replica_id": target})
        wait_until(attempt_move, 60, f"leadership of {target}", 0.5)


class Client:
    """One client id. A write is resent unchanged until it has a definite answer."""

    def __init__(self, cluster, replica):
        self.cluster, self.replica, self.sequence = cluster, replica, 0
        self.client_id = cluster.read_with_retries(replica, "/v1/clients", {})["client_id"]

    def execute_write(self, path, **fields):
        self.sequence += 1
        return self.cluster.read_with_retries(
            self.replica, path, {"client_id": self.client_id, "sequence": self.sequence, **fields})

    def create_event(self):
        response = self.execute_write("/v1/events", event_id="gig", sections=[{"name": "floor", "seats": 10000}])
        require_condition(response["outcome"] == "ok", f"create_event: {response}")

    def order_seat(self, seat, buyer):
        return self.execute_write("/v1/events/gig/orders", buyer=buyer, seats=[seat])

    def append_record(self, size_bytes):
        return self.execute_write("/v1/log", data=base64.b64encode(os.urandom(size_bytes)).decode())


def append_padding(cluster, replica, size_mib, thread_count=16):
    """Appends about size_mib of records through replica."""
    def append_records():
        client = Client(cluster, replica)
        for _ in range(size_mib * 16 // thread_count):
            client.append_record(65536)
    threads = [threading.Thread(target=append_records, daemon=True) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def fill_inventory(cluster, replica, target_bytes):
    """Pipelines orders of about 600 bytes until the inventory has target_bytes."""
    Client(cluster, replica).execute_write("/v1/events", event_id="arena", sections=[{"name": "a", "seats": 10**6}])
    while cluster.read_with_retries(replica, "/v1/status")["memory"]["inventory_bytes"] < target_bytes:
        client_id = Client(cluster, replica).client_id
        with socket.create_connection(("127.0.0.1", cluster.ports[replica]), 30) as connection:
            for sequence in range(1, 501):
                body = json.dumps({"client_id": client_id, "sequence": sequence, "buyer": "b" * 256,
                                   "payment_reference": "p" * 256, "count": 1})
                connection.sendall(f"POST /v1/events/arena/orders HTTP/1.1\r\nHost: localhost\r\n"
                                   f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
            received = b""
            while received.count(b'"outcome"') < 500:
                chunk = connection.recv(1 << 20)
                require_condition(chunk, "the replica closed the connection")
                received += chunk


def run_scenario(scenario):
    """Runs scenario(), which returns a description of the bug or None, and exits with 1, 0 or 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        violation = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(f"BUG: {violation}" if violation else "OK: the bug did not show")
    sys.exit(1 if violation else 0)
