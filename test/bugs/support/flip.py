"""Lets a client act within milliseconds of a flip, before reverse replication changes the old cell's state."""
import os
import subprocess
import time

import psycopg


def run_cutover_until_activation(timeout_seconds=30):
    """Requests the cutover of tenant 1, and returns when the target owns it, or after timeout_seconds."""
    with psycopg.connect(os.environ["CELL_2_APP_DSN"], autocommit=True) as target:
        subprocess.Popen(["cellshift", "move", "cutover", "1", "--no-wait"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline and not target.execute("SELECT cellshift.is_owned('1')").fetchone()[0]:
            time.sleep(0.001)
