"""A relay that runs as docs/deployment.md says, as a user with no home, cannot serve a folder that is not `immutable`.

noexec (RV4): /tmp is mounted noexec, in the relay's own mount namespace.
old_unit (RV7): it has no CAP_LEASE, as under 0.3.0's unit. /health is 200 all the same.

It needs root, and a temporary folder on ext4, XFS, Btrfs or F2FS. CONTROL=1 gives it CAP_LEASE and an ordinary /tmp.
"""

import re
import shutil
import subprocess
from pathlib import Path

from rig.api import mesh, pinned
from rig.cluster import NO_WAN, ONE_CELL, Local
from rig.verdict import CONTROL, Verdict, main, need, until

RELAY = "a-relay-1"
NOBODY = 65534
NOEXEC = 'mount --rbind /tmp /tmp && mount -o remount,bind,noexec /tmp && exec "$@"'


def start_as_a_service(cluster: Local, how: str) -> subprocess.Popen[str]:
    home, etc = cluster.folder / "opt", cluster.folder / "etc"
    cluster.folder.chmod(0o755)
    shutil.copytree("tools/cli/target/lib", home / "lib")
    shutil.copytree("bin", home / "bin")
    etc.mkdir()
    config = shutil.copy(cluster.config(RELAY), etc)
    subprocess.run(["chown", "-R", str(NOBODY), etc], check=True)
    words = ["unshare", "--mount", "sh", "-c", NOEXEC, "-"] if how == "noexec" else []
    words += ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
    words += [] if how == "old_unit" else ["--inh-caps=+lease", "--ambient-caps=+lease"]
    return cluster.spawn(
        RELAY, *words, "bash", "-p", home / "bin/tollgate", "node", "--no-rehearsal", "--config", config, cwd="/"
    )


def case(how: str) -> Verdict:
    with Local() as cluster:
        (cluster.folder / "files").mkdir()
        exposed = {"folders": [{"name": "d", "site": "a", "path": str(cluster.save("files/a", "hello").parent)}]}
        cluster.up(mesh({"a": "r"}), *ONE_CELL, *NO_WAN, "--expose", cluster.save("expose.json", exposed))
        key = need(cluster.admit_any("a", pinned(1, lease_s=300)), "an admission")
        file = f"/v1/queries/{key}/inputs/0/files/d/a"
        need(until(lambda: cluster.call("GET", file, at=RELAY) == (200, "hello"), 20), "root's relay to serve the file")
        cluster.kill(RELAY)
        relay = start_as_a_service(cluster, "control" if CONTROL else how)
        need(
            until(lambda: relay.poll() is not None or cluster.call("GET", "/live", at=RELAY)[0] == 200, 90),
            "the relay to start or exit",
        )
        if relay.poll() is not None:
            need(re.search("noexec|CAP_LEASE", cluster.log(RELAY)), f"the relay to start: {cluster.log(RELAY)[-600:]}")
            return True, "the relay exits, and says why"
        status, body = cluster.sure("GET", file, at=RELAY, seconds=20)
        need(status not in (0, 429, 503), f"the read to be answered: {status} {body}")
        for unpacked in re.findall(r"/tmp/jna\d+\.tmp", str(body)):
            Path(unpacked).unlink(missing_ok=True)
        health = cluster.health(RELAY)[0]
        return status == 200 or (
            how == "old_unit" and health != 200
        ), f"/health gives {health}, and a read {status} {body}"


main(case)
