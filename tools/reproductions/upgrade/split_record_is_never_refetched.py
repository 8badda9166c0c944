#!/usr/bin/env python3
"""F9: a gap in one part of a split feed record is never fetched from peers that stored the entry whole under e15b2a44.

--control: all replicas run the new build during the burst.
"""
import glob
from serve_cluster import *

JAVA = os.environ.get("JAVA", "/usr/lib/jvm/temurin-25-jdk-amd64/bin/java")


def run_test():
    root, processes = Path(tempfile.mkdtemp(prefix="sunlog-split-")), {}

    def stop_replica(index):
        if process := processes.pop(index, None):
            process.kill()
            process.wait()

    def start_replica(index, build):
        stop_replica(index)
        class_path = max(glob.glob(f"{CHECKOUTS[build]}/.sunlog-builds/*-cli"), key=os.path.getmtime) + "/*"
        processes[index] = subprocess.Popen(
            [JAVA, "-Xmx1g", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED", "-cp", class_path, Path(__file__).with_name("LargeResults.java"),
             root / str(index), str(index), os.environ["BASE_PORT"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(root / "errors", "a"), text=True)

    def send_command(index, command="status"):
        print(command, file=processes[index].stdin, flush=True)
        line = next((line for line in processes[index].stdout if line.startswith("> ")), None)
        require_condition(line, (root / "errors").read_text()[-2000:])
        return line[2:].strip()

    try:
        for index in range(3):
            start_replica(index, NEW if IS_CONTROL else OLD)
        for index in range(3):
            send_command(index)
        start_replica(1, NEW)
        send_command(1)
        send_command(0, "burst")
        send_command(0, "pad")
        time.sleep(2)
        stop_replica(1)
        with open(min((root / "1").glob("feed-0*")), "r+b") as file:
            os.pwrite(file.fileno(), b"\xa5", 10 << 20)
        start_replica(1, NEW)
        send_command(1)
        time.sleep(25)
        log_step("mixed:", send_command(1))
        if not send_command(1).startswith("3"):
            return "the gap remains while its peers run the previous release"
        for index in (0, 2):
            start_replica(index, NEW)
            send_command(index)
        is_complete = poll_until(lambda: send_command(1).startswith("3"), 30, 1)
        log_step("all upgraded:", send_command(1))
        return not is_complete and "the gap remains although both peers store its indexes"
    finally:
        for index in range(3):
            stop_replica(index)
        shutil.rmtree(root)


run_scenario(run_test)
