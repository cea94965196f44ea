"""Runs the scripts of scripts.tsv one after another, and fails unless each shows its bug. See CONTRIBUTING.md."""

import os
import subprocess
import sys
import time
from pathlib import Path

from scripts.rig.verdict import ROOT, SHOWS

HERE = Path(__file__).resolve().parent
LOGS = ROOT / "target/bugs"
LIMIT_S = 1200
PORTS_EACH = 400
OPEN = "is open"


def verdict(command: list[str], log: Path) -> str:
    """A script in a folder takes its ports from BASE_PORT."""
    claim = [str(ROOT / "testing/ports/claim"), str(PORTS_EACH)]
    with (
        log.open("w") as output,
        subprocess.Popen(claim, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as ports,
    ):
        assert ports.stdout
        settings = os.environ | {"BASE_PORT": ports.stdout.readline().strip()}
        words = [sys.executable, "-B", str(HERE / "scripts" / command[0]), *command[1:]]
        script = subprocess.Popen(
            words, cwd=ROOT, env=settings, stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.STDOUT
        )
        try:
            status = script.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            script.terminate()  # It then stops what it started.
            script.wait()
            return "TIMED OUT"
    if status == 0:
        return "DID NOT SHOW"
    # Python too exits with 1, as when an import fails, so the status alone proves nothing.
    return OPEN if status == 1 and last_line(log).startswith(SHOWS) else "HAD NO SET-UP"


def last_line(log: Path) -> str:
    return log.read_text(errors="replace").strip().rpartition("\n")[2]


def main(chosen: list[str]) -> int:
    rows = [line.split() for line in (HERE / "scripts.tsv").read_text().splitlines() if line.strip()]
    if unknown := set(chosen) - {row[0] for row in rows}:
        print(f"scripts.tsv has no {', '.join(sorted(unknown))}.", file=sys.stderr)
        return 2
    subprocess.run([ROOT / "bin/tollgate", "--version"], check=True, stdout=subprocess.DEVNULL)  # Builds once.
    LOGS.mkdir(parents=True, exist_ok=True)
    verdicts = []
    for bug, *command in rows:
        if bug in chosen or not chosen:
            log, began = LOGS / f"{'-'.join([bug, *command[1:]])}.log", time.monotonic()
            verdicts.append(verdict(command, log))
            print(f"{bug} {verdicts[-1]} ({time.monotonic() - began:.0f} s). {last_line(log)[:240]}", flush=True)
    print(f"{verdicts.count(OPEN)} of {len(verdicts)} scripts showed their bug. The logs are in {LOGS}.")
    return 0 if verdicts.count(OPEN) == len(verdicts) else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
