"""A ServeCluster with disk_faults.c. With volume_mib it needs `unshare -m`."""
from serve_cluster import *
import hashlib


class FaultCluster(ServeCluster):
    def get_data_directory(self, replica):
        return self.get_volume(replica) / "data" / replica

    def get_fault_directory(self, replica):
        return self.get_volume(replica)

    def start_replicas(self, *replicas, build=None):
        library = self.root / "disk_faults.so"
        if not library.exists():
            subprocess.run(["gcc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("disk_faults.c"), "-ldl", "-lpthread"], check=True)
        environment = self.environment
        for replica in replicas:
            if replica not in self.controls:
                with open(self.get_fault_directory(replica) / replica, "w+b", buffering=0) as file:
                    file.write(bytes(4096))
                    self.controls[replica] = mmap.mmap(file.fileno(), 4096)
            self.environment = {**environment, "LD_PRELOAD": str(library), "DISK_FAULT_DIRECTORY": str(self.get_fault_directory(replica))}
            super().start_replicas(replica, build=build)
        self.environment = environment

    def __exit__(self, *_):
        for control in self.controls.values():
            control.close()
        super().__exit__()

    def fill_volume(self, replica, free_bytes=0):
        with open(self.get_volume(replica) / "filler", "ab", buffering=0) as file:
            try:
                while file.write(bytes(1 << 20)):
                    pass
            except OSError:
                file.truncate(max(0, file.tell() - free_bytes))

    def read_feed(self, replica, index=0):
        """Returns the entries, and the last response."""
        entries = []
        while True:
            page = self.read_with_retries(replica, "/v1/log?limit=10000" + (f"&from={index}" if index else ""))
            if page["outcome"] != "ok":
                return entries, page
            entries += map(shorten_entry, page["entries"])
            index = page["next_index"]
            if index > page["index"]:
                return entries, {**page, "entries": []}


def shorten_entry(entry):
    request = entry.get("write", {}).get("request", {})
    if "data" in request:
        request["data"] = hashlib.md5(request["data"].encode()).hexdigest()
    return entry
