// A real cluster of two cells, with TLS and tokens, on loopback addresses.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

const TOLLGATE = fileURLToPath(new URL("../../bin/tollgate", import.meta.url));
const ENVIRONMENT = { ...process.env, TOLLGATE_JAVA_OPTIONS: "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC" };

const CLAIM = fileURLToPath(new URL("../ports/claim", import.meta.url));
const PORTS_OF_A_HOST = 32;

/**
 * The first of a host's ports, which are held until this process ends.
 * @returns {Promise<number>}
 */
async function freePort() {
  const holder = spawn(CLAIM, [`${PORTS_OF_A_HOST}`], { stdio: ["pipe", "pipe", "inherit"] });
  const [first] = await once(holder.stdout, "data");
  for (const handle of [holder, holder.stdin, holder.stdout]) handle.unref();
  return Number(first);
}

export class Cluster {
  folder = mkdtempSync(join(tmpdir(), "tollgate-web-"));
  /** @type {Map<string, import("node:child_process").ChildProcess>} */
  #processes = new Map();
  node = "";
  url = "";
  token = "";

  /** @param {{sites: {name: string}[]}} topology */
  async start(topology) {
    const sites = Object.fromEntries(topology.sites.map(({ name }, index) => [name, [`127.0.1.${index + 1}`]]));
    this.write("topology.json", topology);
    this.write("hosts.json", { sites });
    const files = ["--topology=topology.json", "--hosts=hosts.json", "--out=kit", `--data-dir=${this.folder}/data`];
    const steps = this.tollgate("configure", ...files, `--port=${await freePort()}`);
    for (const [, host, node] of steps.matchAll(/^start +(\S+) +(\S+)/gm)) {
      const log = openSync(join(this.folder, `${node}.log`), "w");
      const options = { cwd: this.folder, env: ENVIRONMENT, stdio: ["ignore", log, log] };
      this.#processes.set(node, spawn(TOLLGATE, ["node", "--config", `kit/hosts/${host}/${node}.json`], options));
    }
    const agent = JSON.parse(this.read("kit/cluster.json")).nodes.find(({ role }) => role === "agent");
    [this.node, this.url] = [agent.name, agent.url];
    this.token = this.read("kit/operator.token").trim();
  }

  /** @param {...string} words @returns {string} */
  tollgate(...words) {
    return execFileSync(TOLLGATE, words, { cwd: this.folder, env: ENVIRONMENT, encoding: "utf8", stdio: "pipe" });
  }

  /** @param {string} file @returns {string} */
  read(file) {
    return readFileSync(join(this.folder, file), "utf8");
  }

  /** @param {string} file @param {object} value */
  write(file, value) {
    writeFileSync(join(this.folder, file), JSON.stringify(value));
  }

  /** @param {string} prefix of the nodes' names */
  async kill(prefix) {
    const victims = [...this.#processes].filter(([name]) => name.startsWith(prefix)).map(([, child]) => child);
    await Promise.all(victims.map((child) => child.kill("SIGKILL") && once(child, "exit")));
  }

  /** @param {"SIGSTOP" | "SIGCONT"} signal sent to the node that serves the page */
  signalOwnNode(signal) {
    this.#processes.get(this.node).kill(signal);
  }

  async stop() {
    await this.kill("");
    rmSync(this.folder, { recursive: true });
  }
}
