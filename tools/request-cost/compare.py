#!/usr/bin/env python3
"""Compares the CPU time of a single TLS request at sunlog and at a bare Netty echo server.

It starts one replica, one gateway and the echo server, and loads them in turn at the same rate over
the same number of connections. The times include the kernel and every thread but the JIT compilers.
"""

import argparse
import collections
import json
import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path

TOOL_DIRECTORY = Path(__file__).resolve().parent
ROOT = TOOL_DIRECTORY.parents[1]
TARGETS = ["echo", "replica-http", "replica-grpc", "gateway-http", "gateway-grpc"]


def read_thread_nanos(pid):
    nanos_by_name = collections.Counter()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        try:
            name = re.sub(r"[-#\d]+$", "", (thread / "comm").read_text().strip())
            nanos_by_name[name] += int((thread / "schedstat").read_text().split()[0])
        except OSError:
            continue
    return collections.Counter({k: v for k, v in nanos_by_name.items() if "Compiler" not in k})


def measure_target(command, pid, options):
    """Returns the answers a second, the other responses, and the µs a request of each thread name."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
        try:
            samples = []
            for seconds in (options.warm_up, options.seconds):
                for _ in range(seconds):
                    counts = [int(count) for count in load.stdout.readline().split()]
                samples.append((*counts, read_thread_nanos(pid)))
        finally:
            load.kill()
    answer_count, failure_count, nanos = (end - start for start, end in zip(*samples))
    micros = {name: value / answer_count / 1e3 for name, value in nanos.most_common()}
    return answer_count / options.seconds, failure_count, micros


def compare_targets(directory, cluster, options):
    replica, gateway = cluster["replicas"][0], cluster["gateways"][0]
    arguments = Path(f"/proc/{gateway['pid']}/cmdline").read_text().split("\0")
    java = [arguments[0], "-cp", arguments[arguments.index("-cp") + 1]]
    java += [f"@{ROOT}/distribution/jvm/common.options"]
    credentials = directory / "credentials"
    echo_port = options.base_port + 50
    thread_count = min(3, max(1, len(options.server_cores) - 1))
    echo_command = [*java, f"@{ROOT}/distribution/jvm/replica.options", "-Xmx1g"]
    echo_command += [f"@{ROOT}/distribution/jvm/single-request.options"]
    echo_command += [TOOL_DIRECTORY / "EchoServer.java", str(echo_port), str(thread_count)]
    echo_command += [next((credentials / "replicas").glob(f"*/replica.{kind}")) for kind in ("crt", "key")]
    with subprocess.Popen(echo_command, stdout=subprocess.PIPE) as echo:
        try:
            echo.stdout.readline()
            os.sched_setaffinity(0, options.load_cores)
            for target in options.targets * options.repeats:
                process_name, _, protocol = target.rpartition("-")
                server = {"replica": replica, "gateway": gateway}.get(process_name)
                port = server[protocol].rpartition(":")[2] if server else echo_port
                command = [*java, "-XX:+UseSerialGC", TOOL_DIRECTORY / "RequestLoad.java", protocol]
                command += [port, replica["grpc"].rpartition(":")[2], credentials / "client"]
                command = [str(each) for each in [*command, options.connections, options.rate]]
                rate, failure_count, micros = measure_target(
                    command, server["pid"] if server else echo.pid, options
                )
                threads = ", ".join(f"{name} {value:.1f}" for name, value in list(micros.items())[:4])
                print(
                    f"{target:13} {rate:7.0f} answers/s, {failure_count} failed,"
                    f" {sum(micros.values()):5.1f} µs each: {threads}",
                    flush=True,
                )
        finally:
            echo.kill()


def parse_cores(text):
    return {int(core) for core in text.split(",")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server-cores", type=parse_cores, required=True, help="such as 0,1")
    parser.add_argument("--load-cores", type=parse_cores, required=True)
    parser.add_argument("--targets", nargs="+", choices=TARGETS, default=TARGETS)
    parser.add_argument("--connections", type=int, default=2000)
    parser.add_argument("--rate", type=int, default=15000)
    parser.add_argument("--warm-up", type=int, default=20, help="seconds before each measurement")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=9740)
    parser.add_argument("--sunlog", default=ROOT / "sunlog", help="the launcher of the build to test")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.sched_setaffinity(0, options.server_cores)
    with tempfile.TemporaryDirectory() as temporary:
        topology, directory = Path(temporary, "one.yaml"), Path(temporary, "cluster")
        topology.write_text("regions: {local: 1}\n")
        # A local cluster on few cores would otherwise get the options of a small machine.
        os.environ["SUNLOG_JAVA_OPTIONS"] = "-XX:ActiveProcessorCount=8"
        server_options = f"-XX:ActiveProcessorCount={min(4, len(options.server_cores))} -Xmx1g"
        extra_options = os.environ.get("SUNLOG_REPLICA_JAVA_OPTIONS", "")
        os.environ["SUNLOG_REPLICA_JAVA_OPTIONS"] = f"{server_options} {extra_options}"
        command = [options.sunlog, "cluster", "up", "--dir", directory, "--topology", topology]
        command += ["--base-port", str(options.base_port), "--gateways", "1", "--secure"]
        try:
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            compare_targets(directory, json.loads((directory / "cluster.json").read_text()), options)
        finally:
            command = [options.sunlog, "cluster", "down", "--dir", directory]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
