"""Deals machines out to a topology's sites, for a timed run of a large estate.

    hosts.py topology.json hosts.json --large HOST... --small HOST...

Each region is a cell. Its first five sites get a large machine each, for a replica and an agent, and its other
sites a small one. It writes the hosts file, and prints the options of `tollgate configure` that seat the replicas.
"""

from __future__ import annotations

import argparse
import json
from pathlib import Path

REPLICAS = 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("topology", type=Path)
    parser.add_argument("hosts", type=Path)
    parser.add_argument("--large", nargs="+", required=True)
    parser.add_argument("--small", nargs="*", default=[])
    given = parser.parse_args()

    regions: dict[str, list[str]] = {}
    for site in json.loads(given.topology.read_text())["sites"]:
        regions.setdefault(site["region"], []).append(site["name"])
    large = [site for sites in regions.values() for site in sites[:REPLICAS]]
    small = [site for sites in regions.values() for site in sites[REPLICAS:]]
    if (len(given.large), len(given.small)) != (len(large), len(small)):
        parser.error(f"This topology needs {len(large)} large machines and {len(small)} small ones.")

    hosts = {site: [host] for site, host in zip(large + small, given.large + given.small, strict=True)}
    given.hosts.write_text(json.dumps({"sites": hosts, "reroutes": False}))
    for region, sites in regions.items():
        print(f"--replica-sites={region}={','.join(sites[:REPLICAS])}")


if __name__ == "__main__":
    main()
