"""Shared code of the scripts: a local cluster, an HTTP client and a write probe for each gateway."""

import http.client
import json
import math
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback

IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    """The scenario's precondition was not reached."""


class Connection:
    """One keep-alive HTTP connection to a replica on loopback. It never retries."""

    def __init__(self, port):
        self.port = port
        self.connection = None

    def send_request(self, path, body=None, timeout_s=7.0):
        try:
            if self.connection is None:
                self.connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout_s)
                self.connection.connect()
            self.connection.sock.settimeout(timeout_s)
            self.connection.request("GET" if body is None else "POST", path, json.dumps(body) if body else None)
            return json.loads(self.connection.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError, AttributeError) as error:
            self.close_socket()
            return {"outcome": "unknown", "reason": "transport_" + type(error).__name__}

    def close_socket(self):
        if self.connection is not None:
            self.connection.close()
        self.connection = None


class Cluster:
    """A `sunlog cluster` in a temporary directory, whose ports start at $BASE_PORT."""

    def __init__(self, settings=(), topology=None):
        self.root_directory = tempfile.mkdtemp(prefix="history-")
        self.directory = os.path.join(self.root_directory, "cluster")
        self.settings = settings
        self.topology = topology
        self.processes = {}
        self.start_time = time.monotonic()

    def __enter__(self):
        command = ["./sunlog", "cluster", "up", "--dir", self.directory, "--base-port", os.environ["BASE_PORT"], *os.environ.get("CLUSTER_OPTIONS", "").split()]
        for setting in self.settings:
            command += ["--set", setting]
        if self.topology:
            path = self.topology
            if "\n" in self.topology:
                path = os.path.join(self.root_directory, "topology.yaml")
                with open(path, "w") as output:
                    output.write(self.topology)
            command += ["--topology", path]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            self.__exit__()
            raise SetupError("cluster up failed: " + result.stderr.strip())
        self.ports = {replica["id"]: int(replica["http"].rsplit(":", 1)[1]) for replica in self.read_replicas()}
        self.ids = list(self.ports)
        self.start_time = time.monotonic()
        return self

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        subprocess.run(["./sunlog", "cluster", "down", "--dir", self.directory], capture_output=True)
        if log_directory := os.environ.get("KEEP_LOGS"):
            shutil.copytree(os.path.join(self.directory, "logs"), log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.root_directory, ignore_errors=True)

    def read_configuration(self, replica_id):
        with open(os.path.join(self.directory, "config", replica_id + ".json")) as source:
            return json.load(source)

    def restart_with_configuration(self, replica_id, configuration):
        """Kills the replica, starts it with `sunlog serve`, and waits until it is ready."""
        path = os.path.join(self.root_directory, replica_id + ".json")
        with open(path, "w") as output:
            json.dump(configuration, output)
        self.inject_fault("kill", replica_id)
        with open(os.path.join(self.directory, "logs", replica_id + ".log"), "a") as log:
            self.processes[replica_id] = subprocess.Popen(
                ["./sunlog", "serve", "--config", path], stdout=log, stderr=log, start_new_session=True,
                env={**os.environ, "SUNLOG_JAVA_OPTIONS": "-Xmx1g -XX:TieredStopAtLevel=1"})
        self.wait_until(lambda: self.get_status(replica_id).get("ready"), f"{replica_id} is ready", 90)

    def log_message(self, text):
        print(f"[{time.strftime('%H:%M:%S', time.gmtime())} {time.monotonic() - self.start_time:6.1f}] {text}", flush=True)

    def read_replicas(self):
        with open(os.path.join(self.directory, "cluster.json")) as source:
            return json.load(source)["replicas"]

    def get_pid(self, replica_id):
        return next(replica["pid"] for replica in self.read_replicas() if replica["id"] == replica_id)

    def send_signal(self, signal_number, *replica_ids):
        for pid in [self.get_pid(replica_id) for replica_id in replica_ids]:
            os.kill(pid, signal_number)

    def inject_fault(self, *arguments):
        command = ["./sunlog", "cluster", "fault", "--dir", self.directory, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise SetupError(f"fault {arguments} failed: {result.stderr.strip()}")
        self.log_message("fault " + " ".join(map(str, arguments)))

    def send_request(self, replica_id, path, body=None, timeout_s=7.0):
        connection = Connection(self.ports[replica_id])
        try:
            return connection.send_request(path, body, timeout_s)
        finally:
            connection.close_socket()

    def get_status(self, replica_id):
        return self.send_request(replica_id, "/v1/status", timeout_s=1)

    def wait_until(self, condition, description, timeout_s=40):
        deadline = time.monotonic() + timeout_s
        while not (value := condition()):
            if time.monotonic() > deadline:
                raise SetupError(f"timeout after {timeout_s} s: {description}")
            time.sleep(0.1)
        return value

    def create_client(self, replica_id):
        return self.wait_until(lambda: self.send_request(replica_id, "/v1/clients", {}).get("client_id"), "a client id")

    def create_event(self, replica_id, event_id, seat_count=1000):
        body = {"client_id": self.create_client(replica_id), "sequence": 1, "event_id": event_id,
                "sections": [{"name": "floor", "seats": seat_count}]}
        self.wait_until(lambda: self.send_request(replica_id, "/v1/events", body)["outcome"] == "ok", "the event")

    def set_policy(self, replica_id, **fields):
        self.wait_until(
            lambda: self.send_request(replica_id, "/v1/admin/policy", fields)["outcome"] == "ok", f"policy {fields}")

    def move_leader(self, target_id):
        def try_move():
            self.send_request(target_id, "/v1/admin/leader", {"replica_id": target_id})
            return self.get_status(target_id).get("role") == "leader"
        self.wait_until(try_move, f"{target_id} leads")

    def settle_leader(self, target_id, duration_s=4):
        """Moves the leader until target_id still leads after duration_s; a cold JVM can count as slow."""
        def keeps_leading():
            self.move_leader(target_id)
            time.sleep(duration_s)
            return self.get_status(target_id).get("role") == "leader"
        self.wait_until(keeps_leading, f"{target_id} keeps the leadership", 90)

    def print_statuses(self, replica_ids=None):
        keys = ("role", "term", "leader", "replication_quorum", "read_quorum", "commit_index", "last_index",
                "not_ready_reason", "proxy_target")
        for replica_id in replica_ids or self.ids:
            status = self.get_status(replica_id)
            print(f"    {replica_id:12}", " ".join(f"{key}={status.get(key)}" for key in keys), flush=True)

    def read_log(self, replica_id):
        records = []
        with open(os.path.join(self.directory, "logs", replica_id + ".log")) as lines:
            for line in lines:
                try:
                    records.append(json.loads(line))
                except ValueError:
                    records.append({"level": "raw", "message": line.rstrip(), "time": ""})
        return records


class WriteProbe(threading.Thread):
    """Sends one write at a time to one gateway, and records (start, end, answer) for each attempt."""

    def __init__(self, cluster, replica_id, event_id=None, interval_s=0.1, timeout_s=7.0):
        super().__init__(daemon=True)
        self.replica_id, self.event_id, self.interval_s, self.timeout_s = replica_id, event_id, interval_s, timeout_s
        self.connection = Connection(cluster.ports[replica_id])
        self.client_id = cluster.create_client(replica_id)
        self.attempts = []
        self.is_stopping = False
        self.start()

    def run(self):
        sequence = 0
        while not self.is_stopping:
            sequence += 1
            body = {"client_id": self.client_id, "sequence": sequence}
            if self.event_id:
                path = f"/v1/events/{self.event_id}/{'block' if sequence % 2 else 'unblock'}"
                body["seats"] = [1]
            else:
                path, body["data"] = "/v1/log", "AAAA"
            start = time.monotonic()
            answer = self.connection.send_request(path, body, self.timeout_s)
            self.attempts.append((start, time.monotonic(), answer))
            time.sleep(self.interval_s)

    def compute_longest_gap(self, start, end):
        """Returns the longest time in [start, end] without an acknowledged write."""
        times = [start] + [t for _, t, answer in self.attempts if answer["outcome"] == "ok" and start <= t <= end] + [end]
        return max(later - earlier for earlier, later in zip(times, times[1:]))

    def list_attempts(self, start, end):
        return [attempt for attempt in self.attempts if start <= attempt[1] <= end]


class ReadProbe(threading.Thread):
    """Reads seat 0 of one event at one gateway with a clock token, and records each attempt."""

    def __init__(self, cluster, replica_id, event_id, interval_s=0.03, uses_token=True):
        super().__init__(daemon=True)
        self.replica_id, self.event_id, self.interval_s, self.uses_token = replica_id, event_id, interval_s, uses_token
        self.connection = Connection(cluster.ports[replica_id])
        self.attempts = []
        self.is_stopping = False
        self.start()

    def run(self):
        tokens = []
        while not self.is_stopping:
            start = time.monotonic()
            path = f"/v1/events/{self.event_id}/seats/0"
            for token, request_time, usable_time in reversed(tokens):
                if usable_time <= start and self.uses_token:
                    path += f"?clock_token={token}&clock_elapsed_ms={math.ceil(1000 * (start - request_time)) + 1}"
                    break
            answer = self.connection.send_request(path)
            end = time.monotonic()
            if "clock_token" in answer:
                tokens = tokens[-200:] + [(answer["clock_token"], start, end + answer["clock_min_age_ms"] / 1000)]
            self.attempts.append((start, end, answer))
            time.sleep(self.interval_s)

    compute_longest_gap = WriteProbe.compute_longest_gap
    list_attempts = WriteProbe.list_attempts


def run_script(scenario):
    """Runs scenario(), which returns (is_bug_shown, description), prints the verdict and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        is_bug_shown, description = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"SETUP FAILED: {error}")
        sys.exit(2)
    print(("BUG: " if is_bug_shown else "NO BUG: ") + description)
    sys.exit(1 if is_bug_shown else 0)


class OpenLoopWriter(threading.Thread):
    """Appends records at a fixed rate on pipelined connections, and counts the acknowledgements' times."""

    def __init__(self, cluster, replica_id, writes_per_second, record_bytes):
        super().__init__(daemon=True)
        self.replica_id, self.writes_per_second = replica_id, writes_per_second
        self.data = "AAAA" * (record_bytes // 3)
        self.client_ids = [cluster.create_client(replica_id) for _ in range(1 + writes_per_second // 30)]
        self.sockets = [socket.create_connection(("127.0.0.1", cluster.ports[replica_id])) for _ in self.client_ids]
        self.acknowledgement_times = []
        self.is_stopping = False
        for connection in self.sockets:
            threading.Thread(target=self.read_answers, args=(connection,), daemon=True).start()
        self.start()

    def run(self):
        start, sent_count = time.monotonic(), 0
        while not self.is_stopping:
            requests = []
            while sent_count < (time.monotonic() - start) * self.writes_per_second:
                sequence, slot = divmod(sent_count, len(self.client_ids))
                body = json.dumps({"client_id": self.client_ids[slot], "sequence": sequence + 1, "data": self.data})
                requests.append(f"POST /v1/log HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}")
                sent_count += 1
            try:
                self.sockets.append(self.sockets.pop(0))
                self.sockets[0].sendall("".join(requests).encode())
            except OSError:
                return
            time.sleep(0.01)

    def read_answers(self, connection):
        try:
            while data := connection.recv(1 << 16):
                self.acknowledgement_times += [time.monotonic()] * data.count(b'"outcome":"ok"')
        except OSError:
            pass

    def compute_longest_gap(self, start, end):
        times = [start] + [t for t in self.acknowledgement_times if start <= t <= end] + [end]
        return max(later - earlier for earlier, later in zip(times, times[1:]))


def encode_request(path, body=None):
    if body is None:
        return f"GET {path} HTTP/1.1\r\nhost: 127.0.0.1\r\n\r\n".encode()
    content = json.dumps(body).encode()
    return f"POST {path} HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: {len(content)}\r\n\r\n".encode() + content


def read_response_body(reader):
    length = None
    while (line := reader.readline()) != b"\r\n":
        if not line:
            raise ConnectionError("the connection closed before a response")
        if line.startswith(b"content-length"):
            length = int(line.split(b":")[1])
    return reader.read(length)


def send_pipelined(port, requests, depth=512, final_reason=None):
    """Returns the responses to the (path, body) pairs, and resends those with an unknown outcome."""
    responses = [None] * len(requests)
    pending = list(range(len(requests)))
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
        reader = connection.makefile("rb")
        for _ in range(10):
            for start in range(0, len(pending), depth):
                positions = pending[start:start + depth]
                connection.sendall(b"".join(encode_request(*requests[position]) for position in positions))
                for position in positions:
                    responses[position] = json.loads(read_response_body(reader))
            pending = [position for position in pending if responses[position]["outcome"] == "unknown"
                       and responses[position]["reason"] != final_reason]
    if pending:
        raise SetupError(f"{len(pending)} requests have an unknown outcome: {responses[pending[0]]}")
    return responses
