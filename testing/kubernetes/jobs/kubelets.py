"""Stands in for every node's kubelet. It runs no container: it reports a bound pod as running, and later as ended.

A pod's annotations say how it behaves: `trial/run-s` until it succeeds, `trial/stop-s` from SIGTERM until it exits,
which its grace cuts short, and `trial/fails` for how many of its Job's pods fail. `trial/stuck` ignores the grace.
"""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

from checker import Run
from control_plane import ControlPlane
from rig.api import Json

UNITS = {"m": 1e-3, "M": 1e6, "G": 1e9}


def amount(quantity: str) -> float:
    return float(quantity[:-1]) * UNITS[quantity[-1]] if quantity[-1] in UNITS else float(quantity)


class Kubelets:
    def __init__(self, plane: ControlPlane) -> None:
        self.plane = plane
        self.lock = threading.Lock()
        self.runs: dict[str, Run] = {}
        self.pods: dict[str, Json] = {}
        self.endings: dict[str, tuple[float, str]] = {}
        self.starts: Counter[str] = Counter()
        self.reports = ThreadPoolExecutor(4)
        for loop in (self.watch, self.end_due):
            threading.Thread(target=loop, daemon=True).start()

    def of(self, job: Json) -> list[Run]:
        with self.lock:
            return [run for run in self.runs.values() if run.job == job["metadata"]["uid"]]

    def running(self) -> list[Run]:
        with self.lock:
            return [run for run in self.runs.values() if run.outcome == "running"]

    def finish(self, run: Run) -> None:
        with self.lock:
            self.endings[run.pod] = (0, "succeeded")

    def watch(self) -> None:
        for change in self.plane.follow("/api/v1/pods?fieldSelector=spec.nodeName!="):
            with self.lock:
                self.saw(change["object"], change["type"] == "DELETED")

    def saw(self, pod: Json, removed: bool) -> None:
        meta = pod["metadata"]
        uid, notes = meta["uid"], meta.get("annotations", {})
        self.pods[uid] = pod
        deleted = "deletionTimestamp" in meta
        if uid not in self.runs and not deleted and not removed and pod["status"]["phase"] == "Pending":
            self.start(pod)
        elif deleted and uid in self.endings:
            grace_s = float("inf") if "trial/stuck" in notes else meta["deletionGracePeriodSeconds"]
            stop = time.time() + min(float(notes.get("trial/stop-s", 0)), grace_s)
            self.endings[uid] = min(self.endings[uid], (stop, "stopped"))
        elif deleted and not removed and meta["deletionGracePeriodSeconds"] > 0:
            self.reports.submit(self.report_end, uid)

    def start(self, pod: Json) -> None:
        meta = pod["metadata"]
        notes, job = meta["annotations"], meta["labels"]["batch.kubernetes.io/controller-uid"]
        requests = pod["spec"]["containers"][0]["resources"]["requests"]
        self.runs[meta["uid"]] = Run(
            pod=meta["uid"],
            job=job,
            tenant=meta["namespace"],
            site=pod["spec"]["nodeName"].partition("-")[0],
            query=notes.get("tollgate.dev/query-id", ""),
            needs={
                "cores": amount(requests["cpu"]),
                "memory_gb": amount(requests.get("memory", "0")) / 1e9,
                "gpus": amount(requests.get("nvidia.com/gpu", "0")),
            },
            start=time.time(),
        )
        self.starts[job] += 1
        outcome = "failed" if self.starts[job] <= int(notes.get("trial/fails", 0)) else "succeeded"
        self.endings[meta["uid"]] = (time.time() + float(notes["trial/run-s"]), outcome)
        started = datetime.now(timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
        self.reports.submit(self.report_start, pod, started)

    def end_due(self) -> None:
        while True:
            time.sleep(0.01)
            with self.lock:
                for uid, (when, outcome) in list(self.endings.items()):
                    if when <= time.time():
                        del self.endings[uid]
                        self.runs[uid].end, self.runs[uid].outcome = time.time(), outcome
                        self.reports.submit(self.report_end, uid)

    def report_start(self, pod: Json, started: str) -> None:
        """It names the version that it saw, so that it cannot overtake the report of the end."""
        version = {"resourceVersion": pod["metadata"]["resourceVersion"]}
        status = {"phase": "Running", "startTime": started}
        self.plane.answer("PATCH", f"{path_of(pod)}/status", {"metadata": version, "status": status})

    def report_end(self, uid: str) -> None:
        pod = self.pods[uid]
        phase = "Succeeded" if uid in self.runs and self.runs[uid].outcome == "succeeded" else "Failed"
        status, latest = self.plane.answer("PATCH", f"{path_of(pod)}/status", {"status": {"phase": phase}})
        if status == 200 and "deletionTimestamp" in latest["metadata"]:
            self.plane.answer("DELETE", path_of(pod), {"gracePeriodSeconds": 0, "preconditions": {"uid": uid}})


def path_of(pod: Json) -> str:
    return f"/api/v1/namespaces/{pod['metadata']['namespace']}/pods/{pod['metadata']['name']}"
