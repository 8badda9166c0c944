"""Shared scenario: one corrupt byte in an upgraded replica's part of a record that its two e15b2a44 peers store whole."""
import glob, re
from serve_cluster import *

JAVA = os.environ.get("JAVA", "/usr/lib/jvm/temurin-25-jdk-amd64/bin/java")


def run_gap_test(result_sizes, corrupts=True, reads_first=True, heap="1g", timeout_s=40):
    root, processes = Path(tempfile.mkdtemp(prefix="sunlog-split-")), {}

    def stop_replica(index):
        if process := processes.pop(index, None):
            process.kill()
            process.wait()

    def start_replica(index, build):
        stop_replica(index)
        class_path = max(glob.glob(f"{CHECKOUTS[build]}/.sunlog-builds/*-cli"), key=os.path.getmtime) + "/*"
        processes[index] = subprocess.Popen(
            [JAVA, f"-Xmx{heap}", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED", "-cp", class_path,
             Path(__file__).with_name("VerifiedResults.java"), root / str(index), str(index), os.environ["BASE_PORT"]],
            env={**os.environ, "SUNLOG_RUNTIME_DIRECTORY": str(root)}, start_new_session=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(root / "errors", "a"), text=True)

    def send_command(index, command="ready"):
        print(command, file=processes[index].stdin, flush=True)
        line = next((line for line in processes[index].stdout if line.startswith("> ")), None)
        require_condition(line, (root / "errors").read_text()[-2000:])
        return line[2:].strip()

    def list_exited():
        return [index for index, process in processes.items() if process.poll() is not None]

    try:
        for index in range(3):
            start_replica(index, OLD)
        for index in range(3):
            send_command(index)
        start_replica(1, NEW)
        send_command(1)
        log_step("burst:", send_command(0, "burst " + " ".join(map(str, result_sizes))))
        send_command(0, "pad")
        time.sleep(2)
        require_condition(not list_exited(), "a replica exited during the burst")
        stop_replica(1)
        if corrupts:
            with open(min((root / "1").glob("feed-0*")), "r+b") as file:
                os.pwrite(file.fileno(), b"\xa5\x5a", 12 << 20)
        start_replica(1, NEW)
        send_command(1)
        log_step("first read:", send_command(1, "verify") if reads_first else time.sleep(15))
        is_complete = poll_until(lambda: list_exited() or send_command(1, "status").startswith("3"), timeout_s, 1)
        log_step("status:", send_command(1, "status"), "segments:", len(list((root / "1").glob("feed-0*"))))
        print("\n".join([line[:250] for line in (root / "errors").read_text().splitlines() if re.search("FEED_|dropping|Error|Exception|terminated|ELECTION_WON", line)][-14:]))
        if list_exited():
            return f"the replicas {list_exited()} have exited"
        if not is_complete:
            return f"the gap remains for {timeout_s} s although both peers store its indexes"
        results = set()
        for build in (NEW, OLD):
            start_replica(1, build)
            send_command(1)
            time.sleep(1)
            results.add(send_command(1, "verify").split("; ", 2)[2])
        log_step(results)
        return (len(results) > 1 or "wrong 0" not in str(results)) and f"the feed differs: {results}"
    finally:
        for index in range(3):
            stop_replica(index)
        shutil.rmtree(root)
