#!/usr/bin/env python3
"""S8, A9: if the configuration directory is replaced while the data disk hangs, a removed token stays valid.

--control: the same files are edited in place. Run from a checkout, with BASE_PORT set.
"""
import hashlib, ssl
from fault_harness import *


def run_test():
    with Cluster(settings=["leader=tokyo-1"], arguments=["--secure"], topology=THREE_REPLICAS) as cluster:
        credentials = cluster.directory / "credentials" / "client"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        tokens = {role: (credentials / f"{role}.token").read_text().strip() for role in ("write", "admin")}

        def send_request(replica, path, body=None, timeout_s=12, role="admin"):
            connection = http.client.HTTPSConnection("127.0.0.1", cluster.ports[replica], timeout=timeout_s, context=context)
            try:
                connection.request("GET" if body is None else "POST", path, json.dumps(body) if body else None,
                                   {"Authorization": "Bearer " + tokens[role]})
                return json.loads(connection.getresponse().read())
            except (OSError, http.client.HTTPException) as error:
                return {"outcome": "unreachable", "reason": repr(error)}
            finally:
                connection.close()

        cluster.send_request = send_request
        cluster.move_leader("tokyo-1")
        client = Client(cluster, "tokyo-1")
        client.create_event()
        # Gives seoul-1 a directory of its own for its configuration and tokens, as in docs/deployment.md.
        original_path = cluster.get_configuration_path("seoul-1")
        configuration = json.loads(original_path.read_text())
        tokens_key = next(key for key in configuration["security"] if "token" in key)
        directory, staging = cluster.root / "etc" / "sunlog", cluster.root / "etc" / "sunlog.new"
        directory.mkdir(parents=True)
        tokens_path = Path(shutil.copy2(configuration["security"][tokens_key], directory))
        configuration["security"][tokens_key] = str(tokens_path)
        (directory / original_path.name).write_text(json.dumps(configuration))
        cluster.kill_replicas("seoul-1", signal_number=signal.SIGTERM)
        original_path.unlink()
        original_path.symlink_to(directory / original_path.name)
        cluster.start_replicas("seoul-1")
        cluster.wait_until_ready()
        time.sleep(2)

        if "--healthy-disk" not in sys.argv:
            cluster.set_disk_fault("seoul-1", HANG)
        target = directory if IS_CONTROL else shutil.copytree(directory, staging)
        digest = hashlib.sha256(tokens["write"].encode()).hexdigest()
        require_condition(digest in tokens_path.read_text(), "the tokens file lacks the write token's digest")
        (target / tokens_path.name).write_text(tokens_path.read_text().replace(digest, os.urandom(32).hex()))
        configuration["settings"]["log_retention"] = "8d"
        (target / original_path.name).write_text(json.dumps(configuration))
        if "--later-removal" in sys.argv and not IS_CONTROL:
            new_tokens = (target / tokens_path.name).read_text()
            shutil.copy2(tokens_path, target)
        if not IS_CONTROL:
            directory.rename(directory.with_suffix(".old"))
            staging.rename(directory)
            if "--later-removal" in sys.argv:
                time.sleep(3)
                tokens_path.write_text(new_tokens)
        violations = []
        for seat in range(1, 4):
            time.sleep(4)
            response = send_request("seoul-1", "/v1/events/gig/orders", role="write",
                                    body={"client_id": client.client_id, "sequence": 1 + seat, "buyer": "ana", "seats": [seat]})
            log_step("order with the removed token:", response)
        if response.get("reason") != "unauthenticated":
            violations.append(f"over 12 s after its removal, the token's order is {response}")
        start_time = time.monotonic()
        cluster.send_signal(signal.SIGTERM, "seoul-1")
        has_exited = poll_until(lambda: not cluster.is_running("seoul-1"), 25)
        log_step(f"SIGTERM: exit code {cluster.children['seoul-1'].poll()} after {time.monotonic() - start_time:.1f} s")
        if not has_exited:
            violations.append("no exit within 25 s of SIGTERM")
        return "; ".join(violations)


run_scenario(run_test)
