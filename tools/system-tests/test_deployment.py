"""The files of `sunlog init`, and their changes under running replicas."""

import hashlib
import os
import shutil
import signal
import subprocess
import time

from harness import SUNLOG, SecuredCluster, Session, SystemTest, poll_until, run_sunlog, wait_until

# A replica reads its changed files within 2 s.
RELOAD_DELAY_S = 5


class DeploymentTest(SystemTest):

    def test_init_refuses_contradictory_settings(self):
        cluster = self.create_cluster(9, cluster_class=SecuredCluster,
                                      settings={"replication_quorum": 3, "min_replication_quorum": 4})
        result = run_sunlog(*cluster.write_deployment(), check=False)
        self.assertEqual(result.returncode, 1)
        self.assertRegex(result.stderr, r"deployment\.yaml.*while min_replication_quorum is 4")

    def test_interrupted_rotation_ends_the_trust_in_the_old_authority(self):
        cluster = self.create_cluster(cluster_class=SecuredCluster)
        arguments = cluster.write_deployment()
        run_sunlog(*arguments)
        old_certificate = (cluster.output_directory / "client" / "ca.crt").read_text().strip()

        def list_trusting_files():
            return [path for path in cluster.output_directory.rglob("ca.crt")
                    if old_certificate in path.read_text()]

        for step in ("trust", "switch"):
            run_sunlog(*arguments, "--rotate-ca", step)
        self.assertGreater(len(list_trusting_files()), len(cluster.ids))
        first_path = cluster.output_directory / "replicas" / "a-1" / "ca.crt"
        command = self.start_process([SUNLOG, *arguments, "--rotate-ca", "finish"], stdout=subprocess.DEVNULL)
        wait_until(lambda: not (cluster.output_directory / "authority" / "previous.pem").exists()
                   or old_certificate not in first_path.read_text(), "the first change", interval_s=0.001)
        command.send_signal(signal.SIGINT)
        command.wait(30)
        run_sunlog(*arguments, "--rotate-ca", "finish", check=False)
        self.assertEqual(list_trusting_files(), [])

    def test_replica_ignores_the_file_of_another_cluster(self):
        cluster = self.start_cluster(cluster_class=SecuredCluster)
        staging = self.create_cluster(name="staging", cluster_class=SecuredCluster, cluster_id="staging")
        staging.peer_ports = {item: port + 50 for item, port in staging.peer_ports.items()}
        staging.install_files()
        shutil.copy(staging.get_configuration_path("a-3"), cluster.get_configuration_path("a-3"))
        self.assertTrue(poll_until(lambda: cluster.find_log_lines("a-3", "staging"), 30), "no warning")
        # New connections would use the addresses of that file.
        cluster.stop_replicas("a-1", "a-2")
        cluster.start_replicas("a-1")
        self.assertEqual(Session(cluster, "a-3").create_event()["outcome"], "ok")

    def test_ports_change_one_replica_at_a_time(self):
        cluster = self.start_cluster(cluster_class=SecuredCluster)
        Session(cluster).create_event()
        old_ports = cluster.peer_ports
        cluster.peer_ports = {item: port + 50 for item, port in old_ports.items()}
        cluster.install_files()
        cluster.peer_ports = old_ports
        time.sleep(RELOAD_DELAY_S)
        order_ids = [Session(cluster).order_seat(0)]
        for item in cluster.ids:
            cluster.stop_replicas(item)
            cluster.peer_ports[item] += 50
            cluster.start_replicas(item)
            cluster.wait_until_ready()
            order_ids.append(Session(cluster, item).order_seat(len(order_ids)))
        self.assertEqual(cluster.list_order_ids("gig"), order_ids)

    def test_replacement_of_the_configuration_directory_removes_a_token(self):
        cluster = self.start_cluster(1, cluster_class=SecuredCluster)
        token = cluster.read_token("write")

        def list_events():
            return cluster.send_request("a-1", "GET", "/v1/events", headers={"Authorization": "Bearer " + token})

        self.assertEqual(list_events()["outcome"], "ok")
        directory = cluster.get_configuration_path("a-1").parent
        staging = shutil.copytree(directory, self.directory / "staging")
        tokens_path = staging / "tokens.yaml"
        tokens_path.write_text(tokens_path.read_text().replace(
            hashlib.sha256(token.encode()).hexdigest(), os.urandom(32).hex()))
        directory.rename(self.directory / "former")
        staging.rename(directory)
        self.assertTrue(poll_until(lambda: list_events().get("reason") == "unauthenticated", 12))
