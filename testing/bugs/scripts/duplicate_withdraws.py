"""DV3. A stopped caller's withdrawal ends the lease of another caller, which is running.

B's submit is lost on its way, and B gets SIGTERM. It reads 404, and so sends `cancel` under its own name, which takes
2 s to arrive. Meanwhile A submits the ID, is admitted, and runs. CONTROL=1 starts A before B is stopped.
"""

import json
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig.api import estate, outcome, query
from rig.cluster import Local
from rig.verdict import CONTROL, Verdict, main, need, until

CALLER = """
import json, sys, time, tollgate
with tollgate.Client([sys.argv[1]]).reserve(json.loads(sys.argv[2])):
    print("running", flush=True)
    time.sleep(300)
"""
JOB = json.dumps(query(90, id="job", lease_s=60, value=1000, max_wait_s=10))
submitted, was_unknown, cancelled = threading.Event(), threading.Event(), threading.Event()


def bad_network(cluster: Local) -> str:
    """Gives the URL of a proxy that loses submits and delays cancels."""

    class Proxy(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.command == "PUT" or b'"submit"' in body:
                submitted.set()
                threading.Event().wait()
            cancels = self.path.partition("?")[0].endswith("/cancel") or b'"cancel"' in body
            time.sleep(2 if cancels else 0)
            status, answer = cluster.call(self.command, self.path, body or None)
            text = json.dumps(answer).encode()
            if cancels:
                cancelled.set()
            elif status == 404 or b'"status": 404' in text:
                was_unknown.set()
            self.send_response(status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(text)))
            self.end_headers()
            self.wfile.write(text)

        do_GET = do_PUT = do_POST = forward

    proxy = ThreadingHTTPServer(("127.0.0.1", cluster.ports()), Proxy)
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{proxy.server_port}"


def start_a(cluster: Local) -> None:
    cluster.spawn("a", sys.executable, "-Bc", CALLER, cluster.url(), JOB)
    need(until(lambda: "running" in cluster.log("a"), 60), f"A to run: {cluster.log('a')}")


def case() -> Verdict:
    with Local() as cluster:
        cluster.up(estate({"a": 100}))
        cluster.admit("warm", query(1, max_wait_s=20))
        cluster.post("warm", "complete")
        b = cluster.spawn("b", sys.executable, "-Bc", CALLER, bad_network(cluster), JOB)
        need(submitted.wait(60), "B's submit")
        if CONTROL:
            start_a(cluster)
        b.terminate()
        if not CONTROL:
            need(was_unknown.wait(60), "B's read")
            start_a(cluster)
        b.wait(30)
        cancelled.wait(3)
        lease = cluster.get("/v1/queries/job")["lease"]["state"]
        other = outcome(cluster.submit("other", query(90, tenant="u", value=1000)))
        return lease == "held" and other != "admit", f"A's lease is {lease}. Another 90 of the 100 cores: {other}"


main(case)
