"""Recoveries, backups and checkouts on a MixedCluster."""
import glob

from mixed_cluster import *

BUILD = OLD if "--released" in sys.argv else NEW


def corrupt_byte(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def recover_cluster(cluster, survivor):
    """Wipes the other replicas of the stopped cluster, starts all, and confirms a recovery at survivor."""
    cluster.wipe_replicas(*[replica for replica in cluster.ids if replica != survivor])
    cluster.start_replicas(*cluster.ids)
    wait_until(lambda: cluster.run_cli("recover", "--confirm", "--timeout", 60, "--endpoints",
                                       cluster.get_endpoint(survivor)).returncode == 0, 150, "the recovery", 1)
    cluster.wait_until_ready()


def write_backup(cluster, replica, name, *options, build=None):
    result = cluster.run_cli("backup", cluster.root / name, "--endpoints", cluster.get_endpoint(replica), *options, build=build)
    log_step("backup:", result.returncode, result.stdout.strip(), result.stderr.strip())
    return result


class Shop:
    """Runs the unchanged Java checkout example, with its files in directory."""

    def __init__(self, cluster, directory):
        self.directory, self.java = directory, cluster.commands[cluster.ids[0]][0]
        build = os.path.abspath(max(glob.glob(".sunlog-builds/*-cli"), key=os.path.getmtime))
        self.class_path = f"{directory}/classes:{build}/*"
        subprocess.run([self.java + "c", "-proc:none", "-cp", self.class_path, "-d", directory / "classes",
                        *glob.glob("examples/checkout/src/main/java/**/*.java", recursive=True)], check=True)

    def run_checkout(self, cluster, cart_id):
        result = subprocess.run(
            [self.java, "-XX:TieredStopAtLevel=1", "-cp", self.class_path, "io.sunlog.examples.checkout.CheckoutMain",
             ",".join(map(cluster.get_endpoint, cluster.ids)), self.directory, cart_id, "gig", "ada", "2", "visa"],
            capture_output=True, text=True, timeout=120)
        lines = [line for line in result.stdout.splitlines() if line.startswith("done ")]
        require_condition(lines, f"the checkout failed: {result.stderr}")
        log_step("checkout", cart_id, lines[0], "refunded:", self.is_refunded(cart_id))
        return lines[0][5:]

    def is_refunded(self, cart_id):
        return (self.directory / "payments" / f"{cart_id}.refund").exists()
