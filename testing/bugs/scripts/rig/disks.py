"""Slow disks for a local cluster's replicas. It needs gcc."""

import subprocess
from pathlib import Path

from .cluster import Local


def prepare(cluster: Local) -> None:
    """Call it before `up`."""
    library = cluster.environment["LD_PRELOAD"] = str(cluster.folder / "slow.so")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c")], check=True)


def delay_syncs(cluster: Local, replica: str, seconds: int) -> None:
    Path(f"{cluster.data(replica)}.slow").write_text(str(seconds))
