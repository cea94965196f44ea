"""The report of a replay, as its data and as the page that Chromium draws."""

import json
import re
import subprocess

from .api import Json, estate, query
from .workspace import Workspace


def two_sites(*tenants: Json) -> Json:
    return estate({"a": 128, "b": 128}, [("a", "b", 100, 0.1)], tenants=tenants)


def transfer(at_s: int, cores: int = 1, runs_s: int = 10) -> Json:
    """A line of a trace, whose query moves 10 GB from a to b, for $1."""
    body = query(cores, gb=10, id=f"q{at_s}", tenant="etl", duration_s=runs_s, compute_sites=["b"])
    return {"at_s": at_s, "runs_s": runs_s, "query": body}


class Report(Workspace):
    def write(self, topology: Json, lines: list[Json]) -> None:
        self.save("topology.json", topology)
        self.save("trace.jsonl", lines)

    def data(self, command: str = "replay", *options: object, topology: str | None = None) -> Json:
        files = "--topology", topology or self.folder / "topology.json", "--trace", self.folder / "trace.jsonl"
        self.tollgate(command, *files, "--report", self.folder / "report.html", *options)
        return json.loads(re.findall(r'id="data">(.*?)</script>', (self.folder / "report.html").read_text(), re.S)[0])

    def page(self) -> str:
        """The HTML of the last report, once its scripts have run."""
        browser = "chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--dump-dom"
        files = f"--user-data-dir={self.folder}/browser", (self.folder / "report.html").as_uri()
        return subprocess.check_output([*browser, *files], text=True, timeout=120).partition("</main>")[0]
