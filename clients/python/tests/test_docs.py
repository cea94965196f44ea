"""The examples of docs/clients.md."""

import re
from pathlib import Path
from typing import Any

import pytest
from conftest import LONGEST_WAIT_S, TOLLGATE

import tollgate

PAGE = (TOLLGATE.parents[1] / "docs/clients.md").read_text()


def test_each_examples_id_belongs_to_the_tenant_of_its_token() -> None:
    examples = re.findall(r"```\w+\n(.*?)```", PAGE, re.S)
    connecting = [example for example in examples if "@" in example or ".token" in example]
    assert len(connecting) == 2
    for example in connecting:
        assert re.findall(r'"(\w+):[\w-]+@', example) == re.findall(r'"(\w+)\.token"', example) != []


def test_the_python_example_runs(nodes: list[dict[str, Any]], tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "etl.token").write_text("unchecked\n")
    monkeypatch.chdir(tmp_path)
    example = re.findall(r"```python\n(.*?)```", PAGE, re.S)[0]
    example = re.sub(r'\["https.*?\]', repr([nodes[0]["url"]]), example)
    example = example.replace('ca_file="authority.pem"', f"patience_s={LONGEST_WAIT_S}")
    example = example.replace('"duration_s"', f'"lease_s": 600, "max_wait_s": {LONGEST_WAIT_S}, "duration_s"')
    placements: list[tollgate.Placement] = []
    exec(example, {"plan": lambda placement: [lambda: placements.append(placement)]})
    assert len(placements) == 1
