#!/usr/bin/env python3
"""LOSS-49: the offline commands ignore the mark of a rolled-back directory that was moved, and left a symlink. --control: no symlink."""
import sys

from serve_cluster import *


def run_test():
    with ServeCluster(3, settings={"controller": False}) as cluster:
        client, directory = Client(cluster, "tokyo-1"), cluster.get_data_directory("tokyo-1")
        client.create_event()
        cluster.kill_replicas("tokyo-1")
        contents = {path.name: path.read_bytes() for path in directory.iterdir()}
        cluster.start_replicas("tokyo-1")
        cluster.wait_until_ready()
        for seat in range(10):
            client.order_seat(seat, "ada")
        time.sleep(1)
        cluster.kill_replicas(*cluster.ids)
        violations = []

        def check_commands(name, path, expected):
            results = [cluster.run_cli("log", "--data-directory", path, "--limit", 1),
                       cluster.run_cli("backup", cluster.root / f"{name}.backup", "--data-directory", path)]
            exit_codes = [result.returncode for result in results]
            log_step(name, exit_codes, results[1].stderr[:250])
            if exit_codes != [expected] * 2:
                violations.append(f"{name}: {exit_codes}")

        check_commands("intact", directory, 0)
        for path in directory.iterdir():
            if path.name not in contents:
                path.unlink()
        for name, content in contents.items():
            (directory / name).write_bytes(content)
        check_commands("plain", directory, 1)
        (cluster.root / "link").symlink_to(directory)
        check_commands("symlink", cluster.root / "link", 1)
        moved = directory.rename(cluster.root / "moved")
        check_commands("moved", moved, 1)
        if not IS_CONTROL:
            directory.symlink_to(moved)
            check_commands("moved-with-symlink-at-configured-path", directory, 1)
        return "; ".join(violations)


run_scenario(run_test)
