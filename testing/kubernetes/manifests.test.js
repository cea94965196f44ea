import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { StatefulSet } from "kubernetes-models/apps/v1";
import { Secret, Service } from "kubernetes-models/v1";
import { parseAllDocuments } from "yaml";

const HOME = fileURLToPath(new URL("../..", import.meta.url));
const KINDS = { Secret, Service, StatefulSet };
const work = mkdtempSync(join(tmpdir(), "tollgate-kubernetes"));
after(() => rmSync(work, { recursive: true }));

function render(name, hostsEach) {
  const hosts = (site) => Array.from({ length: hostsEach }, (_, index) => `${site}-${index + 1}.tollgate.svc`);
  writeFileSync(join(work, "hosts.json"), JSON.stringify({ sites: { fra: hosts("fra"), ams: hosts("ams") }, reroutes: false }));
  const run = (command, ...words) => execFileSync(join(HOME, command), words, { cwd: work, stdio: "pipe" }).toString();
  run(
    "bin/tollgate",
    "configure",
    "--topology",
    `${HOME}/examples/topology.yaml`,
    "--hosts",
    "hosts.json",
    "--out",
    name,
  );
  return parseAllDocuments(run("deploy/kubernetes/render", name, "tollgate:1"))
    .map((document) => document.toJS())
    .filter(Boolean);
}

const manifests = render("kit", 5);

test("every node's manifests fit the schema, and hold no founding ticket", () => {
  for (const manifest of manifests) new KINDS[manifest.kind](manifest).validate();
  assert.equal(manifests.length, 3 * 7);
  assert.doesNotMatch(JSON.stringify(manifests), /\$\{|\.found/);
});

test("the schema catches a planted fault", () => {
  const broken = structuredClone(manifests.find((manifest) => manifest.kind === "StatefulSet"));
  broken.spec.template.spec.containers[0].readinessProbe.httpGet.port = [7400];
  assert.throws(() => new StatefulSet(broken).validate(), /port/);
});

test("nodes that share a host are refused", () => {
  assert.throws(() => render("crowded", 1), /share the hosts/);
});
