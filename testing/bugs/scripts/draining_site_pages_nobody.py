"""RB4. A draining site, whose data is still read, is lost. No alert pages.

It needs prometheus and jq. CONTROL=1 loses an active site.
"""

import json
import subprocess

from rig.api import http, mesh, query
from rig.cluster import NO_WAN, Local
from rig.verdict import CONTROL, ROOT, Verdict, main, need, until


def start_prometheus(cluster: Local) -> str:
    targets = subprocess.check_output(["jq", "-f", "deploy/prometheus/targets.jq", cluster.dir / "cluster.json"])
    settings = {
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
        "rule_files": [str(ROOT / "deploy/prometheus/alerts.yml")],
        "scrape_configs": [{"job_name": "tollgate", "static_configs": json.loads(targets)}],
    }
    address = f"127.0.0.1:{cluster.ports()}"
    files = f"--config.file={cluster.save('prometheus.yml', settings)}", f"--storage.tsdb.path={cluster.folder}/tsdb"
    cluster.spawn("prometheus", "prometheus", *files, f"--web.listen-address={address}")
    return address


def firing(prometheus: str) -> dict[str, str]:
    status, reply = http("GET", f"http://{prometheus}/api/v1/alerts")
    alerts = reply["data"]["alerts"] if status == 200 else []
    return {one["labels"]["alertname"]: one["labels"]["severity"] for one in alerts if one["state"] == "firing"}


def case() -> Verdict:
    topology = mesh(dict.fromkeys(["fra", "ams", "sin"], "eu"))
    topology["sites"][2]["state"] = "active" if CONTROL else "draining"
    with Local() as cluster:
        cluster.up(topology, *NO_WAN, "--replica-sites", "all=fra,ams,fra")
        need(cluster.admit_any("fra", query(1, "sin", gb=1, compute_sites=["fra"])), "a query that reads sin's data")
        prometheus = start_prometheus(cluster)
        cluster.kill(*cluster.named(site="sin"))
        need(until(lambda: firing(prometheus), 150, 2), "Prometheus to notice the agent")
        paged = until(lambda: "page" in firing(prometheus).values(), 30, 2)
        return bool(paged), f"these alerts fire: {firing(prometheus)}"


main(case)
