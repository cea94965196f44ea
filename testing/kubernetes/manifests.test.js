import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";
import { StatefulSet } from "kubernetes-models/apps/v1";
import { PodDisruptionBudget } from "kubernetes-models/policy/v1";
import { ConfigMap, Secret, Service } from "kubernetes-models/v1";

const HOME = fileURLToPath(new URL("../..", import.meta.url));
const KINDS = { ConfigMap, PodDisruptionBudget, Secret, Service, StatefulSet };
const SITES = { fra: "eu", ams: "eu", lon: "eu", iad: "US_East", ord: "US_East" };
const FOLDERS = [
  { name: "lake", site: "fra", path: "/data/lake/" },
  { name: "hr", site: "fra", path: "/data/lake/hr", tenants: ["crm"] },
  { name: "Lake_2", site: "fra", path: "/data/lake2" },
  { name: "lake", site: "iad", path: "/mnt/é", immutable: true },
];
const work = mkdtempSync(join(tmpdir(), "tollgate-kubernetes"));
after(() => rmSync(work, { recursive: true }));

function render(kit, hostsEach, hostName = (site, index) => `${site}-${index}.tollgate.svc`, ...options) {
  const names = Object.keys(SITES);
  const file = (name, value) => {
    writeFileSync(join(work, name), JSON.stringify(value));
    return name;
  };
  const topology = {
    sites: names.map((name) => ({ name, region: SITES[name], servers: 1, cores_per_server: 8 })),
    links: names.slice(1).map((b) => ({ a: names[0], b, gbps: 1, usd_per_gb: 0, rtt_ms: 10 })),
  };
  const hosts = names.map((site) => [site, Array.from({ length: hostsEach }, (_, index) => hostName(site, index))]);
  const exposure = { folders: FOLDERS.map((folder) => ({ tenants: ["*"], ...folder })) };
  const run = (command, ...words) => execFileSync(join(HOME, command), words, { cwd: work, stdio: "pipe" }).toString();
  run(
    "bin/tollgate",
    "configure",
    `--topology=${file("topology.json", topology)}`,
    `--hosts=${file("hosts.json", { sites: Object.fromEntries(hosts), reroutes: false })}`,
    ...(options.some((option) => option.startsWith("--expose")) ? [] : [`--expose=${file("expose.json", exposure)}`]),
    "--workers=1",
    `--out=${kit}`,
    ...options,
  );
  return JSON.parse(run("deploy/kubernetes/render", kit, "tollgate:1")).items;
}

const selects = (selector, node) => Object.entries(selector).every(([key, value]) => node.labels[key] === value);
const ofKind = (manifests, kind) => manifests.filter((manifest) => manifest.kind === kind);
const within = (folder, path) => `${path}/`.startsWith(`${folder}/`);

/** Each pod, with the configuration that its command names. */
function nodesOf(manifests) {
  return ofKind(manifests, "StatefulSet").map((set) => {
    const pod = set.spec.template.spec;
    const [container] = pod.containers;
    const secretName = pod.volumes.find((volume) => volume.secret).secret.secretName;
    const files = ofKind(manifests, "Secret").find((secret) => secret.metadata.name === secretName).data;
    const config = JSON.parse(Buffer.from(files[container.command.at(-1).split("/").at(-1)], "base64"));
    return { set, pod, container, files, config, labels: set.spec.template.metadata.labels };
  });
}

/** Those that stand in for one another: a cell's replicas, or a site's agents. */
function groupsOf(manifests, role, key) {
  const nodes = nodesOf(manifests).filter((node) => node.config.role === role);
  const names = new Set(nodes.map((node) => node.config[key]));
  assert.ok(names.size > 1);
  return [...names].map((name) => nodes.filter((node) => node.config[key] === name));
}

function volumeAt(node, path) {
  const mount = node.container.volumeMounts.find((candidate) => within(candidate.mountPath, path));
  assert.ok(mount, `${node.config.name} has no volume for ${path}`);
  return [...node.pod.volumes, ...node.set.spec.volumeClaimTemplates].find(
    (volume) => (volume.name ?? volume.metadata.name) === mount.name,
  );
}

const first = (manifests, role) => nodesOf(manifests).find((node) => node.config.role === role);

/** Each promise, and a fault that it must catch. */
const PROMISES = {
  "the manifests fit the schema, and their names are valid": {
    check(manifests) {
      for (const manifest of manifests) {
        new KINDS[manifest.kind](manifest).validate();
        assert.match(manifest.metadata.name, /^[a-z][a-z0-9-]*[a-z0-9]$/);
      }
    },
    plant: (manifests) => Object.assign(first(manifests, "agent").container.readinessProbe.httpGet, { port: [7400] }),
  },
  "a Secret has its node's keys, and no founding ticket": {
    check(manifests) {
      for (const { config, files } of nodesOf(manifests)) {
        assert.deepEqual(Object.keys(files).sort(), [`${config.name}.json`, ...Object.values(config.security)].sort());
      }
    },
    plant: (manifests) => Object.assign(first(manifests, "replica").files, { "eu-replica-1.found": "" }),
  },
  "a Secret's configuration means what the kit's does, without its layout": {
    check(manifests) {
      for (const { config, files, set } of nodesOf(manifests)) {
        const name = `${config.name}.json`;
        assert.deepEqual(
          config,
          JSON.parse(readFileSync(join(work, `kit/hosts/${set.metadata.name}.tollgate.svc`, name))),
        );
        assert.doesNotMatch(atob(files[name]), /\n| {2}/);
      }
    },
    plant(manifests) {
      const { config, files } = first(manifests, "agent");
      files[`${config.name}.json`] = btoa(JSON.stringify(config, null, 2));
    },
  },
  "a running node sees the first revocation beside its authority": {
    check(manifests) {
      const { container, config } = first(manifests, "agent");
      const root = mkdtempSync(join(work, "pod"));
      const inRoot = (text) => text.replace(/\/(etc|run)\/tollgate/g, `${root}/$1`);
      for (const folder of ["etc", "run"]) mkdirSync(join(root, folder));
      writeFileSync(join(root, "etc", config.security.authority), "");
      execFileSync("sh", ["-c", inRoot(container.command[2]).replace(/exec .*/, "true")]);
      writeFileSync(join(root, "etc/revoked.json"), "later");
      assert.equal(readFileSync(join(inRoot(container.command.at(-1)), "../revoked.json"), "utf8"), "later");
    },
    plant(manifests) {
      const { command } = first(manifests, "agent").container;
      command[2] = command[2].replace(/ln -sf \S*revoked.json \S* &&/, "");
    },
  },
  "every peer's address leads to that peer's pod, ready or not": {
    check(manifests) {
      const nodes = nodesOf(manifests);
      for (const peer of nodes.flatMap((node) => node.config.peers)) {
        const service = ofKind(manifests, "Service").find(({ metadata }) =>
          (peer.bulk ?? peer.mesh).startsWith(`${metadata.name}.${metadata.namespace}.svc:`),
        );
        const reached = nodes.filter((node) => selects(service.spec.selector, node));
        assert.deepEqual(
          reached.map((node) => node.config.name),
          [peer.name],
        );
        assert.ok(service.spec.publishNotReadyAddresses && service.spec.clusterIP === "None");
      }
    },
    plant: (manifests) => delete ofKind(manifests, "Service")[0].spec.publishNotReadyAddresses,
  },
  "a relay's folders are on read-only claims": {
    check(manifests) {
      const claims = nodesOf(manifests).flatMap((node) =>
        (node.config.relay?.folders ?? []).map((folder) => volumeAt(node, folder.path).persistentVolumeClaim),
      );
      assert.equal(claims.length, FOLDERS.length);
      assert.ok(claims.every((claim) => claim.readOnly));
      assert.equal(new Set(claims.map((claim) => claim.claimName)).size, FOLDERS.length - 1, "hr lies in lake");
    },
    plant: (manifests) => first(manifests, "relay").container.volumeMounts.pop(),
  },
  "only a relay with a folder that may change has a capability, and its node does not run as root": {
    check(manifests) {
      for (const { config, container, pod } of nodesOf(manifests)) {
        const { capabilities, runAsNonRoot } = { ...pod.securityContext, ...container.securityContext };
        const asksForLeases = (config.relay?.folders ?? []).some((folder) => !folder.immutable);
        assert.deepEqual(capabilities, { drop: ["ALL"], ...(asksForLeases && { add: ["SETUID"] }) });
        assert.equal(runAsNonRoot, !asksForLeases);
        assert.equal(
          /^setpriv --reuid=65532 .*--ambient-caps=\+setuid /.test(container.command.join(" ")),
          asksForLeases,
        );
      }
    },
    plant: (manifests) => first(manifests, "relay").container.command.shift(),
  },
  "a replica's data outlasts its pod, and no other node holds a disk": {
    check(manifests) {
      for (const node of nodesOf(manifests)) {
        const claims = node.config.data_dir ? [volumeAt(node, node.config.data_dir)] : [];
        assert.deepEqual(node.set.spec.volumeClaimTemplates, claims);
      }
    },
    plant: (manifests) => first(manifests, "replica").pod.volumes.push({ name: "data", emptyDir: {} }),
  },
  "a replica's new pod keeps the SELinux level of its volume": {
    check(manifests) {
      for (const { pod } of nodesOf(manifests).filter((node) => node.config.data_dir)) {
        assert.match(pod.securityContext.seLinuxOptions?.level ?? "", /^s0:c\d+,c\d+$/);
      }
    },
    plant: (manifests) => delete first(manifests, "replica").pod.securityContext.seLinuxOptions,
  },
  "a drain takes one replica of a cell, or one agent of a site, at a time": {
    check(manifests) {
      const nodes = nodesOf(manifests);
      for (const group of [...groupsOf(manifests, "replica", "cell"), ...groupsOf(manifests, "agent", "site")]) {
        const budgets = ofKind(manifests, "PodDisruptionBudget").filter(({ spec }) =>
          selects(spec.selector.matchLabels, group[0]),
        );
        assert.equal(budgets.length, 1, "Kubernetes evicts no pod that has two budgets");
        assert.deepEqual(
          nodes.filter((node) => selects(budgets[0].spec.selector.matchLabels, node)),
          group,
        );
        assert.equal(budgets[0].spec.minAvailable, group.length - 1);
      }
    },
    plant: (manifests) =>
      delete ofKind(manifests, "PodDisruptionBudget")[0].spec.selector.matchLabels["tollgate.dev/cell"],
  },
  "each node runs at its site, and no machine has two replicas of a cell": {
    check(manifests) {
      for (const node of nodesOf(manifests))
        assert.deepEqual(node.pod.nodeSelector, { "tollgate.dev/site": node.config.site });
      for (const cell of groupsOf(manifests, "replica", "cell")) {
        for (const replica of cell) {
          const [term] = replica.pod.affinity.podAntiAffinity.requiredDuringSchedulingIgnoredDuringExecution;
          assert.equal(term.topologyKey, "kubernetes.io/hostname");
          assert.deepEqual(
            nodesOf(manifests).filter((node) => selects(term.labelSelector.matchLabels, node)),
            cell,
          );
        }
      }
    },
    plant: (manifests) =>
      Object.assign(
        first(manifests, "replica").pod.affinity.podAntiAffinity.requiredDuringSchedulingIgnoredDuringExecution[0]
          .labelSelector.matchLabels,
        { "tollgate.dev/site": "fra" },
      ),
  },
  "a node that waits for its cell is not restarted, by a probe or by new manifests": {
    check(manifests) {
      for (const { container, config, set } of nodesOf(manifests)) {
        const get = (path) => ({ scheme: "HTTPS", path, port: Number(config.listen.http.split(":")[1]) });
        assert.deepEqual(container.startupProbe.httpGet, get("/live"));
        assert.deepEqual(container.livenessProbe.httpGet, get("/live"));
        assert.deepEqual(container.readinessProbe.httpGet, get("/health"));
        assert.equal(set.spec.updateStrategy.type, "OnDelete");
      }
    },
    plant: (manifests) =>
      Object.assign(first(manifests, "replica").container.livenessProbe.httpGet, { path: "/health" }),
  },
};

const manifests = render("kit", 8);

for (const [promise, { check, plant }] of Object.entries(PROMISES)) {
  test(promise, () => {
    check(manifests);
    const broken = structuredClone(manifests);
    plant(broken);
    assert.throws(() => check(broken));
  });
}

test("a Secret that Kubernetes would not take is refused", () => {
  const { metadata } = ofKind(render("large", 8), "Secret")[0];
  appendFileSync(join(work, `large/hosts/${metadata.name}.tollgate.svc/authority.pem`), "#".repeat(1 << 20));
  const again = () =>
    execFileSync(join(HOME, "deploy/kubernetes/render"), ["large", "i"], { cwd: work, stdio: "pipe" });
  assert.throws(again, /Kubernetes takes 1 MiB/);
});

test("the controller is given the kit's revocations, from before the first", () => {
  const trust = () => ofKind(render("revoking", 8), "ConfigMap")[0].data;
  assert.deepEqual(JSON.parse(trust()["revoked.json"]), { sha256: [] });
  rmSync(join(work, "revoking/driver.key"));
  const files = trust();
  assert.equal(JSON.parse(files["revoked.json"]).sha256.length, 1);
  assert.equal(files["authority.pem"], readFileSync(join(work, "revoking/authority.pem"), "utf8"));
});

test("hosts that Kubernetes cannot serve are refused", () => {
  assert.throws(() => render("crowded", 1), /share the hosts/);
  assert.throws(() => render("machines", 8, (site, index) => `${site}${index}.example.com`), /no Service's name/);
  assert.throws(() => render("spread", 8, (site, index) => `node-${index}.${site}.svc`), /namespaces/);
});

test("only replicas get an archive's keys or its shared folder, and its URL is in their pods", () => {
  writeFileSync(join(work, "keys"), "[default]\naws_access_key_id = a\naws_secret_access_key = b\n");
  const bucket = ["--archive=s3://old?endpoint=http://127.0.0.1:1&region=r", "--archive-credentials=keys"];
  for (const { config, files, set } of nodesOf(render("bucket", 8, undefined, ...bucket))) {
    assert.equal("archive.credentials" in files, config.role === "replica");
    assert.equal(set.spec.template.metadata.annotations["tollgate.dev/archive"], config.archive?.url);
  }
  const replica = first(render("folder", 8, undefined, "--archive=file:///mnt/old"), "replica");
  assert.equal(volumeAt(replica, "/mnt/old").persistentVolumeClaim.claimName, "tollgate-archive");
});

test("a relay's bucket needs no claim and no capability, and its keys come from a Secret", () => {
  const path = "s3://lake/tables?endpoint=http://127.0.0.1:1&region=r";
  const expose = (keys) => {
    const folders = [{ name: "lake", site: "fra", path, credentials_file: keys, tenants: ["*"] }];
    writeFileSync(join(work, "buckets.json"), JSON.stringify({ folders }));
    return "--expose=buckets.json";
  };
  const relay = first(render("keys-kit", 8, undefined, expose("/etc/tollgate-keys/lake")), "relay");
  new StatefulSet(relay.set).validate();
  assert.equal(volumeAt(relay, "/etc/tollgate-keys/lake").secret.secretName, `${relay.set.metadata.name}-keys`);
  assert.ok(relay.pod.volumes.every((volume) => !volume.persistentVolumeClaim));
  assert.deepEqual(relay.container.securityContext.capabilities, { drop: ["ALL"] });
  assert.throws(() => render("hidden-keys", 8, undefined, expose("/etc/tollgate/lake")), /holds nothing else/);
});

test("a standby has a replica's volume, and counts in its cell's disruption budget", () => {
  const all = render("standbys", 9, undefined, "--standbys=1");
  const standbys = nodesOf(all).filter(({ config }) => config.standbys?.names.includes(config.name));
  assert.equal(standbys.length, 2);
  for (const standby of standbys) {
    assert.ok(standby.set.spec.volumeClaimTemplates.includes(volumeAt(standby, standby.config.data_dir)));
    assert.ok(ofKind(all, "PodDisruptionBudget").some((budget) => selects(budget.spec.selector.matchLabels, standby)));
  }
});
