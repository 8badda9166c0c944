#!/usr/bin/env python3
"""Plants each bug of bugs.toml in a temporary copy of the tree, and reports which test catches it.

Exits with 1 if a bug survives or no longer applies. Needs Python 3.11, Maven and JDK 25.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

TOOL_DIRECTORY = Path(__file__).resolve().parent
ROOT_DIRECTORY = TOOL_DIRECTORY.parent.parent
# The modules that can hold a bug's own test. They are searched in this order.
TEST_MODULES = ["simulator", "core"]
SCENARIO_PACKAGE = "io.sunlog.simulator.scenario"
SCENARIO_SUITE = [f"--select-package={SCENARIO_PACKAGE}"]
CAMPAIGN_SUITE = ["--select-class=io.sunlog.simulator.campaign.CampaignTest",
                  "--include-methodname=.*#findsNoViolation.*"]
# The first seeds catch most bugs, so they run before the campaign's whole default range.
FIRST_SEEDS = ["-Dsimulator.seedCount=100"]
DEPENDENCY_PLUGIN = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1"
JAVA_OPTIONS = ["-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-Xmx6g",
                "--sun-misc-unsafe-memory-access=allow"]
TEST_TIMEOUT_SECONDS = 600
MAX_MESSAGE_LENGTH = 160


class ToolError(Exception):
    """A bug could not be planted or its tests could not run, so there is no verdict."""


@dataclass(frozen=True)
class Build:
    """The compiled copy of the tree."""

    directory: Path
    java_home: Path
    class_path: str


def run_command(command, directory):
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode != 0:
        raise ToolError(f"{Path(command[0]).name} failed:\n{result.stdout}{result.stderr}")


def find_java_home():
    candidates = [Path(os.environ.get("JAVA_HOME", "")), *sorted(Path("/usr/lib/jvm").glob("*"))]
    for home in candidates:
        release = home / "release"
        if release.is_file() and 'JAVA_VERSION="25' in release.read_text():
            return home
    raise ToolError("found no JDK 25; install one, or set JAVA_HOME to it")


def build_copy(directory):
    """Compiles the tree once. Each bug then recompiles only the files that it edits."""
    java_home = find_java_home()
    shutil.copytree(ROOT_DIRECTORY, directory, ignore=shutil.ignore_patterns(".git", "target"))
    pom = (directory / "pom.xml").read_text()
    junit_version = re.search(r"junit-bom</artifactId>\s*<version>(.*?)<", pom).group(1)
    maven = ["mvn", "-B", "-q", "-Dquick"]
    run_command(
        [*maven, "-pl", "simulator", "-am", "test-compile", f"{DEPENDENCY_PLUGIN}:build-classpath",
         "-Dmdep.outputFile=target/class-path"],
        directory)
    run_command(
        [*maven, "-N", f"{DEPENDENCY_PLUGIN}:copy", "-DoutputDirectory=.", "-Dmdep.stripVersion",
         f"-Dartifact=org.junit.platform:junit-platform-console-standalone:{junit_version}"],
        directory)
    paths = [directory / "junit-platform-console-standalone.jar"]
    for module in TEST_MODULES:
        target = directory / module / "target"
        paths += [target / "test-classes", target / "classes",
                  (target / "class-path").read_text().strip()]
    return Build(directory, java_home, os.pathsep.join(map(str, paths)))


def apply_edit(source, file, old, new, replaces_all):
    pattern = r"\s*".join(map(re.escape, "".join(old.split())))
    edited, match_count = re.subn(pattern, lambda _: new, source)
    if match_count == 0 or (match_count > 1 and not replaces_all):
        raise ToolError(f"no longer applies: {file} has {match_count} occurrences of `{old}`")
    return edited


def find_source(root, file):
    """Returns the one production source whose path ends with `file`."""
    paths = list(root.glob(f"*/src/main/java/**/{file}"))
    if len(paths) != 1:
        raise ToolError(f"no longer applies: {len(paths)} paths end with {file}")
    return paths[0]


def edit_sources(root, table, bug):
    """Returns the edited text of each file that `bug` or the common edits change."""
    sources = {}
    for edits, replaces_all in ((table["common_edits"], True), (bug["edits"], False)):
        for file, old, new in edits:
            source = sources.get(file) or find_source(root, file).read_text()
            sources[file] = apply_edit(source, file, old, new, replaces_all)
    return sources


def plant_bug(build, table, bug):
    """Returns a directory with the edited classes, which precedes the build on the class path."""
    directory = build.directory / "planted" / bug["name"]
    sources = edit_sources(build.directory, table, bug)
    for file, source in sources.items():
        (directory / file).parent.mkdir(parents=True, exist_ok=True)
        (directory / file).write_text(source)
    javac = build.java_home / "bin/javac"
    run_command([javac, "-proc:none", "-cp", build.class_path, "-d", ".", *sources], directory)
    return directory


def run_tests(build, directory, selectors, properties=()):
    """Runs the selected tests until one fails. Returns its report element, or None."""
    report = directory / "TEST-junit-jupiter.xml"
    report.unlink(missing_ok=True)
    command = [build.java_home / "bin/java", *JAVA_OPTIONS, *properties,
               "-cp", f"{directory}{os.pathsep}{build.class_path}",
               "org.junit.platform.console.ConsoleLauncher", "execute", "--fail-fast",
               "--fail-if-no-tests", "--include-engine=junit-jupiter", "--reports-dir=.", *selectors]
    try:
        result = subprocess.run(
            command, cwd=directory, capture_output=True, text=True, timeout=TEST_TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired as error:
        raise ToolError(f"{selectors} ran for more than {TEST_TIMEOUT_SECONDS} s") from error
    if result.returncode == 0:
        return None
    for case in ElementTree.parse(report).iter("testcase") if report.exists() else []:
        if find_failure(case) is not None:
            return case
    raise ToolError(f"{selectors} did not run:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")


def find_failure(case):
    return next((child for child in case if child.tag in ("failure", "error")), None)


def get_message(case):
    return " ".join(find_failure(case).get("message", "").split())


def get_test_name(case):
    return f"{case.get('classname').rsplit('.', 1)[-1]}#{case.get('name').split('(')[0]}"


def find_test_class(test):
    """Returns the qualified name of the class of `test`, which has the form Class#method."""
    class_name, _, method_name = test.partition("#")
    for module in TEST_MODULES:
        test_root = ROOT_DIRECTORY / module / "src/test/java"
        for source in test_root.rglob(f"{class_name}.java"):
            if f"void {method_name}(" in source.read_text():
                return ".".join(source.relative_to(test_root).with_suffix("").parts)
    raise ToolError(f"the test {test} exists in none of the modules {', '.join(TEST_MODULES)}")


def select_test(test):
    return [f"--select-class={find_test_class(test)}",
            f"--include-methodname=.*#{test.partition('#')[2]}"]


def find_failing_scenario(build, directory, own_test):
    case = run_tests(build, directory, select_test(own_test))
    if case is None:
        case = run_tests(build, directory, SCENARIO_SUITE)
    if case is None:
        return None
    failure = find_failure(case)
    is_verdict = failure.tag == "failure" or failure.get("type").endswith("InvariantViolation")
    if not is_verdict or "REPLICA_FAILURE" in get_message(case):
        raise ToolError(f"{get_test_name(case)} saw only an exception: {failure.text[:2000]}")
    return f"{get_test_name(case)}: {get_message(case)[:MAX_MESSAGE_LENGTH]}"


def find_failing_seed(build, directory):
    """Neither an exception in a replica nor an unreached rare state counts as wrong behaviour."""
    for properties in (FIRST_SEEDS, []):
        case = run_tests(build, directory, CAMPAIGN_SUITE, properties)
        message = "" if case is None else get_message(case)
        for seed, kind in re.findall(r"\[seed=(\d+),.*? violation=([A-Z_]+)", message):
            if kind != "REPLICA_FAILURE":
                return f"seed {seed}: {kind}"
    return None


def check_bug(build, table, bug, runs_both_suites):
    """Returns whether `bug` was caught, and the lines to report."""
    try:
        directory = plant_bug(build, table, bug)
        failures = {"scenarios": find_failing_scenario(build, directory, bug["test"])}
        if runs_both_suites or not failures["scenarios"]:
            failures["seeds"] = find_failing_seed(build, directory)
    except ToolError as error:
        return False, f"ERROR    {bug['name']}: {error}"
    caught = any(failures.values())
    lines = [f"{'caught  ' if caught else 'SURVIVED'} {bug['name']}: {bug['description']}"]
    lines += [f"    {suite}: {failure or 'not caught'}" for suite, failure in failures.items()]
    return caught, "\n".join(lines)


def check_baseline(build, table, name, suite):
    """A test that fails without a bug would seem to catch every bug."""
    case = run_tests(build, plant_bug(build, table, {"name": name, "edits": []}), suite)
    if case is not None:
        raise ToolError(
            f"{get_test_name(case)} fails without a planted bug: {get_message(case)[:2000]}")


def check_edits(table, bugs):
    """Prints the bugs whose edits or test do not match the sources, and returns their number."""
    error_count = 0
    for bug in bugs:
        try:
            edit_sources(ROOT_DIRECTORY, table, bug)
            find_test_class(bug["test"])
        except ToolError as error:
            error_count += 1
            print(f"ERROR    {bug['name']}: {error}")
    return error_count


def main():
    table = tomllib.loads((TOOL_DIRECTORY / "bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument("--jobs", type=int, default=2, help="bugs to test at once (default: 2)")
    parser.add_argument("--both-suites", action="store_true",
                        help="run the simulator's seeds also for bugs that a scenario catches")
    parser.add_argument("--check-edits", action="store_true",
                        help="only check that the edits match the sources, and the tests exist")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - {bug["name"] for bug in table["bugs"]}:
        parser.error(f"bugs.toml has no bug named {', '.join(sorted(unknown))}")
    if arguments.jobs < 1:
        parser.error(f"--jobs must be at least 1, not {arguments.jobs}")
    bugs = [bug for bug in table["bugs"] if not arguments.names or bug["name"] in arguments.names]

    if arguments.check_edits:
        return 1 if check_edits(table, bugs) else 0

    caught_count = 0
    with tempfile.TemporaryDirectory(prefix="sunlog-planted-bugs-") as temporary_directory:
        build = build_copy(Path(temporary_directory) / "tree")
        with ThreadPoolExecutor(arguments.jobs) as executor:
            baselines = [
                executor.submit(check_baseline, build, table, "baseline-seeds", CAMPAIGN_SUITE),
                executor.submit(check_baseline, build, table, "baseline-scenarios", SCENARIO_SUITE)]
            baselines += [
                executor.submit(check_baseline, build, table, f"baseline-{bug['name']}",
                                select_test(bug["test"]))
                for bug in bugs if not find_test_class(bug["test"]).startswith(SCENARIO_PACKAGE)]
            for caught, text in executor.map(
                    lambda bug: check_bug(build, table, bug, arguments.both_suites), bugs):
                caught_count += caught
                print(text, flush=True)
            for baseline in baselines:
                baseline.result()
    print(f"{caught_count} of {len(bugs)} planted bugs were caught")
    return 0 if caught_count == len(bugs) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except ToolError as error:
        sys.exit(f"error: {error}")
