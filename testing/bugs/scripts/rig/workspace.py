"""A temporary folder, with the ports and processes that end with it. KEEP=1 keeps the folder."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from .verdict import ROOT, need

TOLLGATE = ROOT / "bin/tollgate"
PYTHON_CLIENT = str(ROOT / "clients/python/src")
LIGHT_JAVA = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-UsePerfData"
RELEASES = {"0.2.0": "00a83f6", "0.3.0": "c850545e", "0.4.0": "529ccf88", "0.5.0": "9e0cba91"}


def release(version: str) -> Path:
    """The launcher of an earlier release, which is built from the history the first time."""
    folder = ROOT / "target/releases" / version
    if not folder.exists():
        subprocess.run(["git", "clone", "-q", "--no-checkout", ROOT, folder], check=True)
    subprocess.run(["git", "checkout", "-q", RELEASES[version]], cwd=folder, check=True)
    subprocess.run([folder / "bin/tollgate", "--version"], check=True)
    return folder / "bin/tollgate"


class Workspace(contextlib.ExitStack):
    def __init__(self) -> None:
        super().__init__()
        self.folder = Path(tempfile.mkdtemp(prefix="tollgate-")).resolve()
        self.environment = {
            **os.environ,
            "TOLLGATE_NODE_OPTIONS": f"-Xmx600m {LIGHT_JAVA}",
            "TOLLGATE_JAVA_OPTIONS": f"-Xmx600m -XX:+UseSerialGC -XX:+ExitOnOutOfMemoryError {LIGHT_JAVA}",
            "PYTHONPATH": PYTHON_CLIENT,
        }
        if os.environ.get("KEEP") == "1":
            print("Keeping", self.folder)
        else:
            self.callback(shutil.rmtree, self.folder, ignore_errors=True)

    def save(self, name: str, content: Any) -> Path:
        if name.endswith(".jsonl"):
            content = "".join(json.dumps(line) + "\n" for line in sorted(content, key=lambda line: line["at_s"]))
        (self.folder / name).write_text(content if isinstance(content, str) else json.dumps(content))
        return self.folder / name

    def ports(self, count: int = 1) -> int:
        """The first of so many free ports in a row."""
        words = [str(ROOT / "testing/ports/claim"), str(count)]
        claim = self.enter_context(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        return int(claim.stdout.readline())

    def tollgate(
        self, *words: object, check: bool = True, launcher: Path = TOLLGATE, timeout_s: float | None = None
    ) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            [launcher, *map(str, words)],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        need(done.returncode == 0 or not check, f"`{words[0]}` to work: {done.stdout[-500:]}{done.stderr[-500:]}")
        return done

    def spawn(self, name: str, *words: object, stop: int = signal.SIGKILL, **options: Any) -> subprocess.Popen[str]:
        """Its output goes to `log(name)`, unless the options for Popen say otherwise."""
        with (self.folder / f"{name}.log").open("a") as log:
            defaults = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "env": self.environment}
            process = subprocess.Popen([*map(str, words)], encoding="utf-8", **(defaults | options))
        self.callback(process.wait)
        self.callback(process.send_signal, stop)
        return process

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def runs(self, pid: int) -> bool:
        """A process ID can be used again, so this holds only while the process's command names this folder."""
        with contextlib.suppress(OSError):
            return bytes(self.folder) in Path(f"/proc/{pid}/cmdline").read_bytes()
        return False

    def signal(self, pid: int, number: int) -> None:
        if self.runs(pid):
            os.kill(pid, number)
