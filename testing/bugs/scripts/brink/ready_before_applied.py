"""BK5. A cell has 250,000 leases. A follower is restarted, and as soon as its /health is 200 the leader is killed
(with the argument `stop`, it gets SIGTERM, as in a rolling restart). The cell must decide again within a few seconds, and a holder
with a lease of 5 s must keep it. The control waits 40 s more before it takes the leader away."""

import random

from kit import *

LEASES, TENANTS, SENDERS = setting("LEASES", 250000), 1000, 4


def send(cluster, number):
    draw = random.Random(number)
    cluster.line(cluster.replicas()[number % 3]).admit(
        [
            pinned(f"q{number}-{n}@s0", f"s{n % 3}", 1, tenant=f"t{draw.randrange(TENANTS)}", lease_s=3600)
            for n in range(LEASES // SENDERS)
        ],
        seconds=150,
    )


def test(cluster):
    cluster.up(estate(3, 200000, tenants=[{"name": f"t{n}", "max_cores": 10000} for n in range(TENANTS)]))
    for sender in [cluster.spawn(send, cluster, number) for number in range(SENDERS)]:
        sender.join(160)
        need(sender.exitcode == 0, "the load failed")
    leader = cluster.leader()
    follower = next(name for name in cluster.replicas() if name != leader)
    bystander = Bystander(cluster, "s2-agent-1", "s2")
    cluster.signal(follower, signal.SIGTERM)
    while cluster.runs(follower):
        time.sleep(0.1)
    restart, began = background(cluster.cli, "restart", "--dir", cluster.dir, follower), now()
    while cluster.line(follower, 2).call("GET", "/health")[0] != 200:
        need(now() < began + 90, "the follower did not become ready")
        time.sleep(0.1)
    say(f"{follower} is ready after {now() - began:.1f} s")
    time.sleep(40 if CONTROL else 0)
    need(cluster.leader() == leader and not bystander.lost, "the cell was not calm")
    lost_at = now()
    cluster.signal(leader, signal.SIGTERM if "stop" in sys.argv else signal.SIGKILL)
    time.sleep(25)
    restart.join()
    longest = bystander.since(lost_at)[1]
    return longest > 4 or bystander.lost, (
        f"after the loss of {leader}, a query waited {longest:.1f} s, and the lease of 5 s was "
        f"{'lost' if bystander.lost else 'kept'}. {cluster.leader()} leads"
    )


run(test)
