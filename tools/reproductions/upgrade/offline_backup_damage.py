#!/usr/bin/env python3
"""U3, C6: the offline tools on a stopped replica with one fault. --control: no fault.

unreadable: one EIO sector in the unused, zero-filled end of the last log segment.
empty-first, missing-middle: one feed segment is truncated to 0 bytes, or deleted.
"""
from fault_cluster import *


def run_test():
    with FaultCluster(3) as cluster:
        client = Client(cluster, "tokyo-1")
        client.create_event()
        orders = [client.order_seat(seat, "ada")["order_id"] for seat in range(50)]
        append_padding(cluster, "tokyo-1", 75, 4)
        time.sleep(3)
        cluster.kill_replicas(*cluster.ids, signal_number=signal.SIGTERM)
        directory = cluster.get_data_directory("tokyo-1")
        segments, violations = sorted(directory.glob("feed-0*")), []
        cluster.environment.update(LD_PRELOAD=str(cluster.root / "disk_faults.so"), DISK_FAULT_DIRECTORY=str(cluster.get_volume("tokyo-1")))
        contents = {path: path.read_bytes() for path in segments[:2]}
        for fault in ["none"] if IS_CONTROL else ["empty-first", "missing-middle", "unreadable"]:
            if fault == "empty-first":
                os.truncate(segments[0], 0)
            elif fault == "missing-middle":
                segments[1].unlink()
            elif fault == "unreadable":
                path = max(path for path in directory.glob("log-*") if path.suffix != ".tmp")
                require_condition(not any(path.read_bytes()[-4096:]), "the last segment is full")
                cluster.set_unreadable_sector("tokyo-1", path, path.stat().st_size - 512)
            backup = cluster.root / f"{fault}.backup"
            report = cluster.run_cli("log", "--data-directory", directory, "--limit", 1)
            result = cluster.run_cli("backup", backup, "--config", cluster.get_configuration_path("tokyo-1"))
            listing = cluster.run_cli("log", "--backup", backup, "--json", "--limit", 70).stdout
            order_count = sum(f'"{order}"' in listing for order in orders)
            log_step(fault, "| log:", report.returncode, report.stdout.splitlines()[3:7], "| backup:", result.returncode, result.stdout.strip(), result.stderr.splitlines()[-1], order_count)
            if not backup.exists():
                violations.append(f"{fault}: the backup wrote no file")
            elif result.returncode == 0 and order_count < 50:
                violations.append(f"{fault}: the backup exits with 0, with {order_count} of 50 orders' records")
            if fault in ("empty-first", "missing-middle") and report.returncode == 0:
                violations.append(f"{fault}: sunlog log reports no damage")
            for path, content in contents.items():
                path.write_bytes(content)
        return "; ".join(violations)


run_scenario(run_test)
