"""Runs a source file of programs/ against the jars of the build, and exchanges lines with it."""

import os
import queue
import re
import subprocess
import threading
import time
from pathlib import Path

from harness import SUNLOG, SetupError, run_sunlog

PROGRAMS_DIRECTORY = Path(__file__).resolve().parent / "programs"


def find_java():
    """Returns the java executable that ./sunlog selects."""
    settings = run_sunlog("--help", env=dict(os.environ, SUNLOG_JAVA_OPTIONS="-XshowSettings:properties")).stderr
    return Path(re.search(r"java\.home = (.+)", settings)[1]) / "bin" / "java"


class JavaProgram:

    def __init__(self, test, class_name, *arguments, java_options=(), environment=None):
        java = find_java()
        build = max((SUNLOG.parent / ".sunlog-builds").glob("*-cli"), key=os.path.getmtime)
        self.class_name = class_name
        self.process = test.start_process(
            [java, "--enable-native-access=ALL-UNNAMED", *java_options, "-cp", build / "*",
             PROGRAMS_DIRECTORY / f"{class_name}.java", *map(str, arguments)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            env=os.environ | (environment or {}))
        self.lines = queue.SimpleQueue()
        threading.Thread(target=self.collect_lines, daemon=True).start()

    def collect_lines(self):
        for line in self.process.stdout:
            print(f"{self.class_name}: {line[:1000].rstrip()}")
            self.lines.put(line.rstrip())
        self.lines.put(None)

    def send_line(self, line):
        print(line, file=self.process.stdin, flush=True)

    def read_line(self, prefix, timeout_s=120):
        """Returns the rest of the next line that starts with prefix."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                line = self.lines.get(timeout=max(0, deadline - time.monotonic()))
            except queue.Empty:
                raise SetupError(f"{self.class_name} printed no '{prefix}' in {timeout_s} s") from None
            if line is None:
                raise SetupError(f"{self.class_name} exited with {self.process.wait()} before '{prefix}'")
            if line.startswith(prefix):
                return line.removeprefix(prefix).strip()
