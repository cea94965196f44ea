"""What the Kubernetes manifests ask of the cluster. It only reads them, and needs jq.

NEW2266. A relay's pod starts as root, which the `restricted` Pod Security Standard forbids.
CONTROL=1 makes the relay's folder `immutable`.
"""

import json
import subprocess

from rig.api import mesh
from rig.verdict import CONTROL, Verdict, main
from rig.workspace import Workspace


def case() -> Verdict:
    folder = {"name": "d", "site": "a", "path": "/data", "tenants": ["*"], "immutable": CONTROL}
    hosts = {"sites": {"a": [f"a-{n}.tollgate.svc" for n in range(12)]}, "reroutes": False}
    with Workspace() as work:
        files = {"topology": mesh({"a": "r"}), "hosts": hosts, "expose": {"folders": [folder]}}
        options = [f"--{name}={work.save(f'{name}.json', content)}" for name, content in files.items()]
        work.tollgate("configure", *options, "--out", work.folder / "kit")
        items = json.loads(subprocess.check_output(["deploy/kubernetes/render", work.folder / "kit", "tollgate:1"]))[
            "items"
        ]
    pods = {one["metadata"]["name"]: one["spec"] for one in items if one["kind"] == "StatefulSet"}
    forbidden = [name for name, spec in pods.items() if '"runAsUser": 0' in json.dumps(spec)]
    return not forbidden, f"these pods start as root: {forbidden}"


main(case)
