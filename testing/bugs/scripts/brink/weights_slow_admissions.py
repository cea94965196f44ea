"""BK2. 5,000 preemptible queries of as many tenants run at a full site. Then one tenant gets a weight (in the control, a quota).
With the argument `guarantee` it gets 10 guaranteed cores. For 20 s, 50 more such queries come each second. Each must be decided within 2 s."""

import random

from kit import *

TENANTS, RATE, SECONDS = setting("TENANTS", 5000), setting("RATE", 50), 20


def query(id, tenant):
    return pinned(id + "@s0", "s0", 4, tenant=f"t{tenant}", preemptible=True, lease_s=600, value=1)


def test(cluster):
    tenants = [{"name": f"t{n}", "max_cores": 100000} for n in range(TENANTS)] + [{"name": "idle", "max_cores": 100}]
    cluster.up(estate(3, 9600, tenants=tenants))
    admin = cluster.line("s2-agent-1")
    for part in range(4):  # The first three only warm the nodes up.
        ids = [record["id"] for record in admin.admit([query(f"r{part}-{n}", n) for n in range(TENANTS)])]
        part < 3 and admin.insist([{"op": "complete", "id": id} for id in ids])
    inForce = admin.call("GET", "/v1/topology")[1]
    edited = dict(inForce["topology"], version=inForce["version"])
    edited["tenants"][-1].update(
        {"max_cores": 200}
        if CONTROL
        else {"guaranteed_cores": {"s0": 10}}
        if "guarantee" in sys.argv
        else {"weight": 2}
    )
    need(admin.call("PUT", "/v1/topology", edited)[0] == 200, "the edit failed")
    time.sleep(3)
    bystander, outcomes, draw, began = Bystander(cluster, "s1-agent-1", "s1"), [], random.Random(1), now()

    def send(step):
        sent = now()
        results = cluster.line("s0-agent-1").batch(
            [{"op": "submit", "query": query(f"n{step}-{n}", draw.randrange(TENANTS))} for n in range(RATE // 10)]
        )
        outcomes.extend((status, now() - sent) for status, body in results)

    senders = []
    for step in range(10 * SECONDS):
        time.sleep(max(0, began + step / 10 - now()))
        senders.append(background(send, step))
    for sender in senders:
        sender.join(20)
    timely = sum(status == 200 and wait <= 2 for status, wait in outcomes)
    median, longest, reasons = bystander.since(began)
    return timely < 0.9 * len(outcomes) or bystander.lost, (
        f"{timely} of {len(outcomes)} queries were decided within 2 s. Statuses: {dict(collections.Counter(s for s, _ in outcomes))}. "
        f"Another tenant's plain queries at another site waited {median} s at the median and {longest} s at most: {reasons}. "
        f"Its lease of 5 s was {'lost' if bystander.lost else 'kept'}"
    )


run(test)
