"""BK3. 20,000 queries of 500 listed tenants, with five labels each, are admitted and completed. Then the usage report is
asked for, again and again. Summing them up must not take several times as long as deciding them did, or the report of a cell
with steady traffic falls ever further behind. The control has no labels."""

import random

from kit import *

QUERIES, SITES, SENDERS = setting("QUERIES", 20000), 12, 4
TENANTS, LABELS = setting("TENANTS", 500), setting("LABELS", 0 if CONTROL else 5)


def send(cluster, number):
    line, draw = cluster.line(cluster.replicas()[number % 3]), random.Random(number)
    for part in range(QUERIES // SENDERS // 500):
        queries = [
            {
                "id": f"q{number}-{part}-{n}@s0",
                "tenant": f"t{draw.randrange(TENANTS)}",
                "duration_s": 60,
                "labels": dict(
                    list(
                        {
                            "user": f"user{draw.randrange(20)}",
                            "job": f"job{draw.randrange(200)}",
                            "env": draw.choice(["prod", "dev"]),
                            "app": f"app{draw.randrange(5)}",
                            "run": "%016x" % draw.getrandbits(64),
                        }.items()
                    )[:LABELS]
                ),
                "inputs": [{"sites": [f"s{site}"], "gb": 0.1, "cores": 1} for site in draw.sample(range(SITES), 3)],
            }
            for n in range(500)
        ]
        line.admit(queries)
        line.insist([{"op": "complete", "id": query["id"]} for query in queries])


def test(cluster):
    cluster.up(estate(SITES, 100000, tenants=[{"name": f"t{n}", "max_cores": 10000} for n in range(TENANTS)]))
    began = now()
    for sender in [cluster.spawn(send, cluster, number) for number in range(SENDERS)]:
        sender.join(120)
        need(sender.exitcode == 0, "the load failed")
    decided_s, leader = now() - began, cluster.leader()
    line, began, status = cluster.line(leader, 60), now(), 429
    while status in (429, 503) and now() < began + 150:
        status, body = line.call("GET", f"/v1/usage?cell={cluster.nodes[leader]['cell']}&by=site")
    need(status in (200, 429, 503), f"usage got {status}: {body}")
    summed_s = now() - began
    sums = sum(file.stat().st_size for file in (cluster.dir / "data" / leader / "usage").glob("*.sst")) / QUERIES
    history = cluster.metrics(leader)["history_segment_bytes"] / QUERIES
    return summed_s > 2 * decided_s + 5, (
        f"{QUERIES} queries were decided and completed in {decided_s:.0f} s. Usage {'came' if status == 200 else 'still got 429'} after "
        f"{summed_s:.0f} s of asking. Its tables take {sums:.0f} B a decision, and the history {history:.0f} B"
    )


run(test)
