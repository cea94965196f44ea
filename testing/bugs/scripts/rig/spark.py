"""Tollgate with relays at fra, iad and sin, a Spark worker at each, a driver at fra, and plain Spark to compare with.

Run testing/spark/run once before, to build the extension and fetch Spark.
"""

import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .api import Json, estate
from .cluster import Local
from .verdict import ROOT, need, until

SPARK = ROOT / "testing/spark/target/spark"
EXTENSION = ROOT / "integrations/spark/target/tollgate-spark.jar"
HOSTS = {"fra": "127.0.0.11", "iad": "127.0.0.12", "sin": "127.0.0.13"}
LINKS = (("fra", "iad", 0.05), ("iad", "sin", 0.05), ("fra", "sin", 0.04))
LIGHT = ("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m")
OPENED = (
    "java.lang java.lang.invoke java.lang.reflect java.io java.net java.nio java.util java.util.concurrent "
    "java.util.concurrent.atomic jdk.internal.ref sun.nio.ch sun.nio.cs sun.security.action sun.util.calendar"
)
DELTA = {
    "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
    "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "spark.sql.shuffle.partitions": 4,
    "spark.databricks.delta.snapshotPartitions": 2,
}

Result = list[str] | str
"""A statement's rows, or its error."""


def rows(result: Result) -> list[str]:
    need(isinstance(result, list), f"a statement to work: {result}")
    return list(result)


class Driver:
    """A running Shell.java."""

    def __init__(self, process: subprocess.Popen[str]) -> None:
        self.process = process

    def ask(self, **request: str) -> Result:
        print(json.dumps(request), file=self.process.stdin, flush=True)
        reply = json.loads(next(line for line in self.process.stdout if line.startswith("{")))
        return reply["rows"] if "rows" in reply else reply["error"].splitlines()[0][:600]

    def sql(self, statement: str) -> list[str]:
        return rows(self.ask(sql=statement))

    def java(self, body: str) -> list[str]:
        return rows(self.ask(java=body))


class Lake(Local):
    def __init__(self, folders: dict[str, tuple[str, list[str]]]) -> None:
        """`folders` gives each name a path under `root`, and the sites that keep it."""
        super().__init__()
        self.folders, self.root, self.classes = folders, self.folder / "lake", self.folder / "classes"

    def open(
        self, settings: Json | None = None, links: Sequence[tuple[str, str, float]] = LINKS, wan: str = "off"
    ) -> tuple[Driver, Driver]:
        """Starts everything, and gives plain Spark and the driver with the extension. Both get the settings."""
        need(EXTENSION.exists() and (SPARK / "jars").exists(), "testing/spark/run to have been run once")
        (SPARK / "RELEASE").touch()
        shell = Path(__file__).with_name("Shell.java")
        subprocess.run(
            ["javac", "-proc:none", "-nowarn", "-cp", f"{SPARK}/jars/*", "-d", self.classes, shell], check=True
        )
        self.start_tollgate(links, wan)
        settings = settings or {}
        master = self.start_spark()
        plain = self.driver("plain", "127.0.0.1", {**settings, "spark.master": "local[2]"})
        placed = self.driver("placed", HOSTS["fra"], {**self.with_extension(settings), "spark.master": master})
        need(until(lambda: placed.ask() == ["3"], 180), "three executors")
        return plain, placed

    def start_tollgate(self, links: Sequence[tuple[str, str, float]], wan: str) -> None:
        exposed = [{"name": "spark-scratch", "site": site, "path": f"{self.folder}/scratch-{site}"} for site in HOSTS]
        for name, (path, sites) in self.folders.items():
            (self.root / path).mkdir(parents=True, exist_ok=True)
            exposed += [{"name": name, "site": site, "path": str(self.root / path)} for site in sites]
        topology = estate({end: 12 for link in links for end in link[:2]}, [(a, b, 1, usd) for a, b, usd in links], 2)
        self.up(
            topology,
            "--expose",
            self.save("expose.json", {"folders": exposed}),
            "--scale",
            1,
            "--wan",
            wan,
            "--replicas",
            3,
        )

    def start_spark(self) -> str:
        port = self.ports(4)
        master = f"spark://{HOSTS['fra']}:{port}"
        self.daemon("master.Master", "fra", "--port", port, "--webui-port", port + 1)
        for site in HOSTS:
            size = ("--cores", 12, "--memory", "1g", "--work-dir", self.folder / f"work-{site}")
            self.daemon("worker.Worker", site, "--port", port + 2, "--webui-port", port + 3, *size, master)
        return master

    def with_extension(self, settings: Json) -> Json:
        extensions = [settings.get("spark.sql.extensions"), "dev.tollgate.spark.TollgateExtension"]
        settings = {
            **settings,
            "spark.sql.extensions": ",".join(filter(None, extensions)),
            "spark.executor.extraClassPath": f"{self.classes}:{EXTENSION}",
            "spark.executor.extraJavaOptions": " ".join(LIGHT),
            "spark.tollgate.url": self.url("fra-agent-1"),
            "spark.tollgate.driverSite": "fra",
        }
        for site, host in HOSTS.items():
            settings[f"spark.tollgate.site.{site}.hosts"] = host
            settings[f"spark.tollgate.site.{site}.relay"] = self.url(f"{site}-relay-1")
            settings[f"spark.tollgate.site.{site}.scratch"] = self.folder / f"scratch-{site}"
        for name, (path, sites) in self.folders.items():
            settings[f"spark.tollgate.folder.{name}.path"] = self.root / path
            settings[f"spark.tollgate.folder.{name}.sites"] = ",".join(sites)
        return settings

    def daemon(self, name: str, site: str, *words: object) -> None:
        program = ("-Xmx200m", "-Dspark.master.rest.enabled=false", f"org.apache.spark.deploy.{name}")
        self.java(f"{name}-{site}", HOSTS[site], *program, "--host", HOSTS[site], *words)

    def driver(self, name: str, host: str, settings: Json) -> Driver:
        port = self.ports(32)
        settings = {
            "spark.ui.enabled": "false",
            "spark.driver.port": port,
            "spark.blockManager.port": port + 1,
            "spark.sql.warehouse.dir": self.root / "warehouse" / name,
            "shell.classes": self.classes,
            **settings,
        }
        properties = [f"-D{key}={value}" for key, value in settings.items()]
        return Driver(
            self.java(name, host, "-Xmx1g", *properties, "Shell", stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        )

    def java(self, name: str, host: str, *words: object, **pipes: Any) -> subprocess.Popen[str]:
        environment = {
            **os.environ,
            "CLASSPATH": f"{self.classes}:{SPARK}/jars/*:{EXTENSION}",
            "SPARK_HOME": str(SPARK),
            "SPARK_SCALA_VERSION": "2.13",
            "SPARK_LOCAL_IP": host,
            "SPARK_LOCAL_HOSTNAME": host,
            "SPARK_LOCAL_DIRS": str(self.folder),
        }
        opens = [f"--add-opens=java.base/{package}=ALL-UNNAMED" for package in OPENED.split()]
        command = ("java", *opens, *LIGHT, f"-Djava.io.tmpdir={self.folder}", *words)
        process = self.spawn(name, *command, cwd=self.folder, env=environment, start_new_session=True, **pipes)

        @self.callback
        def end_with_its_executors() -> None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)

        return process
