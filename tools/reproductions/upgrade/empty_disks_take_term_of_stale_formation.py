#!/usr/bin/env python3
"""U6: while the survivor runs on an empty mount point, empty disks leave it for a recovered stale directory, and never return.

--control: the survivor keeps its volume. REPLICA_COUNT: 5 by default. Run from a checkout, with BASE_PORT set.
"""
import os, runpy

os.environ.update(STEPS="unmount-survivor", RECOVERED="stale")
runpy.run_path(os.path.join(os.path.dirname(__file__), "check_formation_changes.py"))
