"""BK6. 18,000 teams, nested under departments with quotas, have one guaranteed core each. The operator raises the capacity of one link.
An unrelated tenant's queries must still be decided within 2 s, and it must keep its lease. In the control the teams have no guarantees."""

from kit import *

TEAMS, SITES = setting("TEAMS", 18000), setting("SITES", 3)


def test(cluster):
    tenants = [{"name": f"d{n}", "max_cores": 100000} for n in range(10)]
    tenants += [{"name": f"g{n}", "parent": f"d{n % 10}", "max_cores": 10000} for n in range(100)]
    tenants += [{"name": f"h{n}", "parent": f"g{n % 100}", "max_cores": 1000} for n in range(1000)]
    tenants += [
        {
            "name": f"t{n}",
            "parent": f"h{n % 1000}",
            "max_cores": 100,
            **({} if CONTROL else {"guaranteed_cores": {f"s{n % SITES}": 1}}),
        }
        for n in range(TEAMS)
    ]
    cluster.up(estate(SITES, 100000, tenants=tenants))
    time.sleep(10)
    bystander, admin, waits = Bystander(cluster, "s0-agent-1", "s0"), cluster.line("s1-agent-1", 60), []
    for edit in range(3):
        inForce = admin.call("GET", "/v1/topology")[1]
        edited = dict(inForce["topology"], version=inForce["version"])
        edited["links"][0]["gbps"] += 1
        began = now()
        status, body = admin.call("PUT", "/v1/topology?timeout_s=50", edited)
        need(status == 200, f"the edit got {status}: {body}")
        time.sleep(4)
        waits.append(bystander.since(began)[1])
    return min(waits) > 2 or bystander.lost, (
        f"during three edits, the longest waits were {waits} s, and the lease of 5 s was "
        f"{'lost' if bystander.lost else 'kept'}"
    )


run(test)
