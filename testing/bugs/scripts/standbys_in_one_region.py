"""NEW5144. `--standbys 3`, and later `--survive region`. CONTROL=1 gives both at once."""

from rig.api import mesh, pinned
from rig.kit import Kit
from rig.verdict import CONTROL, Verdict, main, need, until

REGIONS = {f"{region}{n}": region for region in ("eu", "us", "ap") for n in range(4)}
RTT_MS = {"euus": 80, "euap": 160, "usap": 140}


class Sparse(Kit):
    def start(self, node: str) -> None:
        """One agent in each region is enough."""
        if "-agent-" not in node or self.nodes[node]["site"].endswith("0"):
            super().start(node)


def case() -> Verdict:
    with Sparse() as c:
        topology, hosts = mesh(REGIONS), {site: [f"127.0.0.{n + 1}"] for n, site in enumerate(REGIONS)}
        for link in topology["links"]:
            link["rtt_ms"] = RTT_MS.get(REGIONS[link["a"]] + REGIONS[link["b"]], 5)
        survive = ("--survive", "region")
        c.take_steps(c.configure(topology, hosts, "--cells", 1, "--standbys", 3, *(survive if CONTROL else ())))
        need(c.ready(*c.running, seconds=300), "the cluster to start")
        c.take_steps(c.configure(topology, hosts, *survive))
        need(c.ready(*c.running, seconds=300), "the moved replicas to be ready")
        c.take_steps(c.configure(topology, hosts, "--replace-after", 15))

        def region(node: str) -> str:
            return REGIONS[c.nodes[node]["site"]]

        standbys = [region(node) for node in c.named(role="standby")]
        voters = [region(node) for node in c.named(role="replica")]
        lost = max(sorted(set(voters)), key=lambda one: standbys.count(one) + voters.count(one))
        agent = next(node for node in c.running if "-agent-" in node and region(node) != lost)
        c.admit("first@eu0", pinned(1, c.nodes[agent]["site"]), at=agent)
        problems = [one["kind"] for one in c.get("/v1/capacity", at=agent)["problems"] if "unreachable" not in str(one)]
        c.kill(*[node for node in c.running if region(node) == lost])

        def living_voters() -> int:
            return sum(bool(c.metric(node, "replica_votes")) for node in c.running if "-agent-" not in node)

        whole = until(lambda: living_voters() == 5, 120, 2)
        return bool(whole), (
            f"the voters stand in {voters}, and the standbys in {standbys}. Problems before the loss: {problems}."
            f" After the loss of {lost}, {living_voters()} vote."
        )


main(case)
