"""Exits with 1 while CI does not run the rolling upgrade."""

import sys
from pathlib import Path

if "testing/upgrade/check" not in Path(".ci/run").read_text():
    sys.exit(".ci/run does not call testing/upgrade/check")
