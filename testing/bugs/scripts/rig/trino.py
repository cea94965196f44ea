"""examples/trino, with the real gateway and real coordinators at fra and iad.

It needs what the trial in docs/trino.md needs: $TRINO_JAVA_HOME, $POSTGRES_BIN, and that trial's downloads, which are
in tools/cli/target/trino unless $TRINO_DOWNLOADS names another folder.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from .api import Json, Reply, estate, http
from .cluster import Local
from .verdict import ROOT, need, until
from .workspace import TOLLGATE

EXAMPLE = ROOT / "examples/trino"
DOWNLOADS = Path(os.environ.get("TRINO_DOWNLOADS", ROOT / "tools/cli/target/trino")).resolve()
TWO_SITES = estate({"fra": 64, "iad": 64}, [("fra", "iad", 100, 0.001)])
EXAMPLE_PORTS = {"gateway": "8080", "fra": "8081", "iad": "8082", "router": "7450", "postgres": "5432"}
JAVA = ("-Xmx1g", "-XX:ActiveProcessorCount=2", "-XX:+UseG1GC", "-XX:TieredStopAtLevel=1", "-Dnode.bind-ip=127.0.0.1")
COORDINATOR = (
    "-Dconfig=etc/config.properties -Dnode.environment=example -Dnode.internal-address=127.0.0.1 "
    "-Dsink.max-buffer-size=1MB -Dexchange.max-buffer-size=1MB -Djdk.attach.allowAttachSelf=true "
    "--add-modules=jdk.incubator.vector io.trino.server.TrinoServer"
)


class Trino(Local):
    def open(self, tables: list[Json], topology: Json = TWO_SITES, rules: Json | None = None) -> None:
        """`rules` are more sections for the coordinators' file-based access control."""
        self.java = (Path(need(os.environ.get("TRINO_JAVA_HOME"), "$TRINO_JAVA_HOME"), "bin/java"), *JAVA)
        self.port = {name: port for port, name in enumerate(EXAMPLE_PORTS, self.ports(len(EXAMPLE_PORTS)))}
        self.up(topology)
        subprocess.run([EXAMPLE / "make-certificates", "localhost"], cwd=self.folder, check=True, capture_output=True)
        self.save("catalog.json", {"tables": tables})
        settings = re.sub(r"(?m)^(catalog|residency):.*", "", self.example("router.yaml"))
        router = self.save(
            "router.yaml",
            settings + "catalog: catalog.json\nresidency: {metastores: [[tpch]], own_storage: [tpch.*]}\n",
        )
        self.tollgate("trino-rules", "--config", router, "--out", self.folder / "rules")
        self.start_coordinator("fra", rules or {})
        self.start_coordinator("iad", rules or {})
        self.start_gateway()
        for name in "fra", "iad", "gateway":
            self.await_log(name, "SERVER STARTED")
        self.spawn("router", TOLLGATE, "trino-router", "--config", router, "--dir", self.dir, cwd=self.folder)
        for site in "fra", "iad":
            self.await_log("router", f"The cluster at {site} answers")
            backend = self.example("backend.json", site).replace("fra", site).encode()
            http(
                "POST",
                f"{self.address('gateway')}/gateway/backend/modify/add",
                backend,
                {"Content-Type": "application/json"},
            )
        time.sleep(12)  # The gateway checks its clusters every 5 s.

    def address(self, name: str) -> str:
        return f"http://localhost:{self.port[name]}"

    def example(self, file: str, site: str = "fra") -> str:
        """A file of the example, with this run's ports. The example's coordinator is fra's."""
        ports = {old: str(self.port[site if name == "fra" else name]) for name, old in EXAMPLE_PORTS.items()}
        return re.sub(r"\b\d{4}\b", lambda number: ports.get(number[0], number[0]), (EXAMPLE / file).read_text())

    def await_log(self, name: str, text: str) -> None:
        need(until(lambda: text in self.log(name), 240), f"{name} to say {text}: {self.log(name)[-3000:]}")

    def start_coordinator(self, site: str, rules: Json) -> None:
        server = next(DOWNLOADS.glob("trino-server-*/lib")).parent
        home = shutil.copytree(self.folder / "rules" / site, self.folder / site)
        (home / "tls").symlink_to(self.folder / "tls")
        for plugin in "http-event-listener", "tpch":
            (home / "plugin" / plugin).symlink_to(server / "plugin" / plugin)
        for file in "config.properties", "event-listener.properties", "access-control.properties":
            (home / "etc" / file).write_text(self.example(f"coordinator/{file}", site))
        (home / "etc/rules.json").write_text(json.dumps(json.loads(self.example("coordinator/rules.json")) | rules))
        with (home / "etc/config.properties").open("a") as config:
            config.write("access-control.config-files=etc/tollgate.properties,etc/access-control.properties\n")
        (home / "etc/catalog").mkdir()
        (home / "etc/catalog/tpch.properties").write_text("connector.name=tpch\ntpch.splits-per-node=2\n")
        self.spawn(site, *self.java, "-cp", f"{server}/lib/*", *COORDINATOR.split(), cwd=home)

    def start_gateway(self) -> None:
        data, programs, user = self.folder / "postgres", Path(os.environ["POSTGRES_BIN"]), []
        data.mkdir()
        if os.geteuid() == 0:  # PostgreSQL does not run as root.
            self.folder.chmod(0o711)
            shutil.chown(data, "nobody")
            user = ["setpriv", "--reuid=nobody"]
        initdb = [*user, programs / "initdb", "-D", data, "-U", "gateway", "-E", "UTF8", "-A", "trust", "-N"]
        subprocess.run(initdb, cwd=self.folder, check=True, capture_output=True)
        postgres = [*user, programs / "postgres", "-D", data, "-h", "127.0.0.1", "-k", "", "-p", self.port["postgres"]]
        self.spawn("postgres", *postgres, stop=signal.SIGINT, cwd=self.folder)
        self.await_log("postgres", "ready to accept")
        self.save("gateway.yaml", self.example("gateway.yaml").replace("${ENV:GATEWAY_DATABASE_PASSWORD}", "unused"))
        self.spawn("gateway", *self.java, "-jar", DOWNLOADS / "gateway-ha.jar", "gateway.yaml", cwd=self.folder)

    def begin(self, sql: str) -> Reply:
        headers = {"X-Trino-User": "ann", "Content-Type": "text/plain; charset=utf-8"}
        return http("POST", f"{self.address('gateway')}/v1/statement", sql.encode(), headers, 200)

    def run(self, sql: str) -> str:
        """Gives "ok", or what went wrong."""
        status, page = self.begin(sql)
        while status == 200 and "nextUri" in page:
            status, page = http("GET", page["nextUri"])
        if status != 200:
            return f"HTTP {status}: {str(page)[:230]}"
        return page["error"]["message"] if "error" in page else "ok"
