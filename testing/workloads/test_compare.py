"""Runs compare beside stand-ins for the programs that it calls. It needs jq."""

import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SCORE_WITH_A_VIOLATION = """
print('{"refused_percent": 1, "work_percent": 2, "usd": 3, "violations": {"late": 1}}')
raise SystemExit(1)
"""


class CompareTest(unittest.TestCase):
    def test_a_violation_is_shown_and_fails_the_run_after_every_row(self) -> None:
        with tempfile.TemporaryDirectory() as root:
            scripts = Path(root, "testing/workloads")
            scripts.mkdir(parents=True)
            shutil.copy(Path(__file__).with_name("compare"), scripts)
            (scripts / "make.py").touch()
            (scripts / "score.py").write_text(SCORE_WITH_A_VIOLATION)
            tollgate = Path(root, "bin/tollgate")
            tollgate.parent.mkdir()
            tollgate.write_text("#!/bin/sh\n")
            tollgate.chmod(0o755)

            command = [str(scripts / "compare"), "calm day", "tollgate"]
            result = subprocess.run(command, capture_output=True, text=True, check=False)

        rows = [f'| {name} | 1, 2, $3 {{"late":1}} |' for name in ("calm", "day")]
        assert result.stdout.splitlines() == rows
        assert result.returncode == 1
