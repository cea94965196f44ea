"""BK1. 8,000 preemptible queries of 4,000 tenants share one site's spare. Each second 300 end, and 300 others start.
Then one tenant gets a weight. With the argument `guarantee`, an idle tenant gets 10 guaranteed cores there instead.
The control gives that tenant a quota. A running rigid job must not be stopped, and the spare must go on being used."""

import random

from kit import *

RUNNING, TENANTS, CHURN, WATCH_S, SITE_CORES = (
    setting("RUNNING", 8000),
    setting("TENANTS", 4000),
    setting("CHURN", 300),
    30,
    9600,
)
HOLDERS, RAMP_S = 4, 12


def holders(cluster, number, ready, go, granted):
    line, draw = cluster.line(cluster.replicas()[1 + number % 2]), random.Random(number)
    count = (RUNNING + CHURN * (RAMP_S + WATCH_S + 20)) // HOLDERS
    ids = [
        record["id"]
        for record in line.admit(
            [
                pinned(
                    f"p{number}-{n}@s0",
                    "s0",
                    draw.choice([1, 2, 4]),
                    tenant=f"t{draw.randrange(TENANTS)}",
                    preemptible=True,
                    lease_s=600,
                    duration_s=draw.randrange(30, 600),
                    value=1,
                )
                for n in range(count)
            ]
        )
    ]
    ready.put(number)
    go.wait()
    began, running = now(), []

    def churn():
        while ids:
            time.sleep(HOLDERS / CHURN)
            if now() > began + RAMP_S and ids:
                place = draw.randrange(len(running))
                old, running[place] = running[place], ids.pop()
                background(cluster.line(cluster.replicas()[1 + number % 2]).call, "POST", f"/v1/queries/{old}/complete")

    background(churn)
    while now() < began + RAMP_S + WATCH_S + 30:
        sent = now()
        while len(running) < RUNNING // HOLDERS * min(1, (sent + 0.5 - began) / (RAMP_S - 1)):
            running.append(ids.pop())
        granted[number] = sum(
            body["cores"]["s0"]
            for status, body in line.batch([{"op": "speed", "id": id} for id in running], 2)
            if status == 200
        )
        time.sleep(max(0, sent + 0.5 - now()))


def test(cluster):
    tenants = [{"name": f"t{n}", "max_cores": 100000} for n in range(TENANTS)] + [{"name": "idle", "max_cores": 100}]
    cluster.up(estate(3, SITE_CORES, tenants=tenants), "--agents", "2")
    line, answers = cluster.line("s1-agent-2"), []
    line.admit([pinned("rigid@s0", "s0", 4, preemptible=True, can_slow=False, lease_s=600, value=1e6, tenant="t0")])
    ready, go, granted = multiprocessing.Queue(), multiprocessing.Event(), multiprocessing.Array("d", HOLDERS)
    for number in range(HOLDERS):
        cluster.spawn(holders, cluster, number, ready, go, granted)
    for number in range(HOLDERS):
        ready.get(timeout=150)

    def rigid():
        while True:
            status, body = line.call("POST", "/v1/queries/rigid@s0/speed")
            status == 200 and answers.append(body)
            time.sleep(0.5)

    background(rigid)
    go.set()
    time.sleep(RAMP_S + 6)
    need(
        answers[-1]["speed"] == 1 and sum(granted) > 0.9 * SITE_CORES,
        f"before the edit: {answers[-1]}, {sum(granted)} cores",
    )
    admin = cluster.line("s2-agent-1")
    inForce = admin.call("GET", "/v1/topology")[1]
    edited = dict(inForce["topology"], version=inForce["version"])
    edited["tenants"][-1].update(
        {"max_cores": 200}
        if CONTROL
        else {"guaranteed_cores": {"s0": 10}}
        if "guarantee" in sys.argv
        else {"weight": 2}
    )
    status, body = admin.call("PUT", "/v1/topology", edited)
    need(status == 200, f"the edit got {status}: {body}")
    samples = []
    for second in range(WATCH_S):
        time.sleep(1)
        samples.append(round(sum(granted)))
    say("cores granted, by second:", samples)
    stop, starved = answers[-1].get("stop"), sum(cores < SITE_CORES / 2 for cores in samples)
    return stop or starved > 3, (
        f"the rigid job {'was stopped as ' + stop['reason'] if stop else 'ran on'}, and under half of "
        f"the idle site was granted in {starved} of {WATCH_S} seconds"
    )


run(test)
