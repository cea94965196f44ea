"""A shrink is refused after a link's rate is lowered to 0 (NEW5101), or a resource is made whole (NEW5102).

Give `link` or `whole`. With CONTROL=1 the link is lowered to 1 kbit/s, and the resource is not made whole.
"""

from rig.api import Json, estate, outcome
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main


def job(cores: float, gb: float, gpus: float, **more: object) -> Json:
    inputs = [{"sites": ["a"], "gb": gb, "cores": cores, "resources": {"gpus": gpus}}]
    return {"duration_s": 600, "lease_s": 600, "value": 1e6, "compute_sites": ["b"], "inputs": inputs, **more}


def case(edit: str = "whole") -> Verdict:
    topology = estate({"a": 100, "b": 100}, [("a", "b", 10, 0.02)])
    topology["sites"][1]["resources"] = {"gpus": 4}
    with Local() as cluster:
        cluster.up(topology)
        cluster.admit("old@a", job(80, 100, 0.5))
        if edit == "link":
            topology["links"][0]["gbps"] = 1e-6 if CONTROL else 0
        elif not CONTROL:
            topology["whole_resources"] = ["gpus"]
        cluster.apply(topology)
        status, answer = cluster.sure("PUT", "/v1/queries/new@a", job(40, 50, 0.5, replaces="old@a"))
        why = answer.get("message") or answer.get("detail") or ""
        return answer.get(
            "decision"
        ) == "admit", f"the shrink got {status} {outcome(answer) if status == 200 else ''} {why}"


main(case)
