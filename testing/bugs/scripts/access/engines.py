"""examples/trino with a router that a script can stop and start. It needs what testing/bugs/scripts/rig/trino.py needs."""

import hashlib
import signal
import threading
import time

from kit import http, need, until
from rig.trino import TWO_SITES, Trino

TABLES = [{"name": "tpch.tiny.*", "sites": ["fra"], "gb": 1}, {"name": "tpch.sf100000.*", "sites": ["fra"], "gb": 200}]

PASSWORD = "correct-horse"

# It asks for 40 cores. Its client reads slowly, so it runs for hours with next to no work.
LONG = "SELECT * FROM tpch.sf100000.orders"


class Statement(threading.Thread):
    """An analyst's statement, followed to its end. `result` is then "ok", or what went wrong."""

    def __init__(self, gateway, sql, user="ann", follow=True, **headers):
        super().__init__(daemon=True)
        self.headers = {"X-Trino-User": user, "Content-Type": "text/plain; charset=utf-8"}
        self.headers |= {name.replace("_", "-"): value for name, value in headers.items()}
        self.gateway, self.sql, self.follow = gateway, sql, follow
        self.result = self.query_id = self.state = None
        self.start()

    def run(self):
        self.began = time.monotonic()
        status, page = http("POST", f"{self.gateway}/v1/statement", self.sql.encode(), self.headers, 200)
        while status == 200 and "nextUri" in page:
            self.query_id, self.state, self.next = page["id"], page["stats"]["state"], page["nextUri"]
            if not self.follow:
                return
            time.sleep(1 if "data" in page else 0)
            status, page = http("GET", page["nextUri"].replace("https:", "http:"), None, self.headers)
        self.ended = time.monotonic()
        if status != 200:
            self.result = f"HTTP {status}: {str(page)[:400]}"
        else:
            self.result = page["error"]["message"] if "error" in page else "ok"

    def runs(self):
        return bool(until(lambda: self.state == "RUNNING" or not self.is_alive(), 60, 0.1)) and self.is_alive()

    def wait(self, seconds=60):
        self.join(seconds)
        return self.result


class Engines(Trino):
    def __init__(self):
        super().__init__()
        self.processes = {}

    def spawn(self, name, *words, **options):
        self.processes[name] = (super().spawn(name, *words, **options), words, options)
        return self.processes[name][0]

    def stop(self, name, number=signal.SIGKILL):
        self.processes[name][0].send_signal(number)
        self.processes[name][0].wait()

    def again(self, name):
        """Starts it as before, and waits until it serves."""
        text = "The cluster at" if name == "router" else "SERVER STARTED"
        before = self.log(name).count(text)
        self.spawn(name, *self.processes[name][1], **self.processes[name][2])
        need(
            until(lambda: self.log(name).count(text) >= before + (2 if name == "router" else 1), 200),
            f"{name} to start",
        )

    def post_sql(self, sql, user="ann", **more):
        return Statement(self.address("gateway"), sql, user, **more)

    def reserved(self, name):
        return next(one for one in self.get("/v1/capacity")["resources"] if one["name"] == name)["reserved"]

    def leases(self):
        return [one["id"] for one in self.get("/v1/queries?state=running")["queries"] if one["id"].startswith("trino-")]

    def state(self, statement, site="fra"):
        """As the coordinator has it."""
        info = http("GET", f"{self.address(site)}/v1/query/{statement.query_id}", None, {"X-Trino-User": "tollgate"})[1]
        return info.get("state") if isinstance(info, dict) else None

    def ask_for_passwords_at_fra(self):
        """Restarts fra with a password file and an HTTPS port. Everyone's password is PASSWORD. iad has no authentication."""
        etc, port = self.folder / "fra/etc", self.ports()
        self.stop("router")
        self.stop("fra")
        self.stop("gateway")
        salt = bytes(range(8))
        entry = f"1000:{salt.hex()}:{hashlib.pbkdf2_hmac('sha1', PASSWORD.encode(), salt, 1000).hex()}"
        (etc / "passwords").write_text("".join(f"{user}:{entry}\n" for user in ("tollgate", "ann", "eve")))
        (etc / "password-authenticator.properties").write_text(
            "password-authenticator.name=file\nfile.password-file=etc/passwords\n"
        )
        (etc / "server.pem").write_text(
            "".join((self.folder / f"tls/router.{end}").read_text() for end in ("pem", "key"))
        )
        plugins = (self.folder / "fra/plugin/tpch").resolve().parent
        (self.folder / "fra/plugin/password-authenticators").symlink_to(plugins / "password-authenticators")
        with (etc / "config.properties").open("a") as config:
            config.write(
                f"http-server.https.enabled=true\nhttp-server.https.port={port}\n"
                "http-server.https.keystore.path=etc/server.pem\nhttp-server.authentication.type=PASSWORD\n"
                "http-server.authentication.allow-insecure-over-http=true\ninternal-communication.shared-secret=unused\n"
            )
        self.save("password", PASSWORD)
        secure = f'https://localhost:{port}", password_file: password, authority: tls/authority.pem'
        self.save("router.yaml", (self.folder / "router.yaml").read_text().replace(self.address("fra") + '"', secure))
        gateway = (self.folder / "gateway.yaml").read_text()
        self.save(
            "gateway.yaml", gateway.replace("serverConfig:", "serverConfig:\n  http-server.process-forwarded: true")
        )
        for name in "fra", "gateway", "router":
            self.again(name)
