"""Waits for a node that suspends itself at a failpoint."""
import pathlib
import sys
import time


def wait_for_suspension(pid, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while "State:\tT" not in pathlib.Path(f"/proc/{pid}/status").read_text():
        if time.monotonic() > deadline:
            sys.exit(f"process {pid} has not reached its failpoint within {timeout_seconds} s")
        time.sleep(0.002)
