"""Logs that exhausted the smallest heap at each start of 0.1.0. write_heap_fixtures.py saved them."""

import zipfile
from pathlib import Path

from harness import SystemTest, mark_slow

FIXTURES = Path(__file__).parent / "fixtures"
EVENT_COUNT = 800
JAVA_OPTIONS = "-Xmx256m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"


@mark_slow
class HeapFixturesTest(SystemTest):
    def test_resent_orders(self):
        self.check_fixture("resent-orders", "", lambda event: event["sold"] == 59)

    def test_one_channel_in_each_event(self):
        self.check_fixture("channels", "/channels", lambda page: page["channels"][1]["seats"] == 100)

    def check_fixture(self, name, path, has_write):
        with zipfile.ZipFile(FIXTURES / f"released-1b393998-{name}.zip") as fixture:
            fixture.extractall(self.directory)
        original = self.create_small_cluster("test")
        (self.directory / "data").rename(original.get_data_directory("a-1"))
        original.run_offline_command("backup", self.directory / "backup", "--config",
                                     original.get_configuration_path("a-1"))
        self.check_writes(original, path, has_write)
        for source in ("backup", "archive"):
            restored = self.create_small_cluster(f"from-{source}")
            restored.run_offline_command("restore", self.directory / source, "--config",
                                         restored.get_configuration_path("a-1"))
            self.check_writes(restored, path, has_write)

    def create_small_cluster(self, cluster_id):
        cluster = self.create_cluster(1, name=cluster_id, cluster_id=cluster_id)
        cluster.java_options = cluster.environment["SUNLOG_JAVA_OPTIONS"] = JAVA_OPTIONS
        return cluster

    def check_writes(self, cluster, path, has_write):
        cluster.start_replicas()
        cluster.wait_until_ready()
        self.assertEqual([number for number in range(EVENT_COUNT)
                          if not has_write(cluster.read_resource(f"/v1/events/e{number}{path}"))], [])
        cluster.kill_replicas()
