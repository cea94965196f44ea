# Makes the manifests. ./render gives it $image, the URL of the $archive or null, and three inputs: the kit's deployment.json, each host's files in base64, and what ./trust prints.

def refuse(why): "render: \(why)\n" | halt_error(2);
def repeated: group_by(.) | map(select(length > 1)[0]);
def dns_label: ascii_downcase | gsub("[^a-z0-9]"; "-");

def seats:
  (.seats | map(.host) | repeated | select(length > 0)
    | refuse("nodes share the hosts \(join(", ")). List a host for each node, and configure a new kit.")),
  # A StatefulSet's name, with a hash after it, must fit in a label.
  [.seats[] | . + .member + (.host | capture("^(?<service>[a-z][a-z0-9-]{0,51})\\.(?<namespace>[a-z0-9-]+)\\.svc(\\.|$)")
    // refuse("the host \(.) is no Service's name. Use NAME.NAMESPACE.svc, with a NAME of up to 52 characters."))];

def own_label: {"tollgate.dev/host": .service};
def cell_replicas: {"tollgate.dev/role": "replica", "tollgate.dev/cell": .cell};
def site_agents: {"tollgate.dev/role": "agent", "tollgate.dev/site": .site};
def manifest(api; kind; name): {apiVersion: api, kind: kind, metadata: {name: name, namespace}};

def secret($files):
  ([$files[.host][] | rtrimstr("=") | rtrimstr("=") | length * 3 / 4 | floor] | add) as $bytes
  | if $bytes > 1048576 then
      refuse("the Secret \(.service) would have \($bytes) bytes, and Kubernetes takes 1 MiB. Its node's file holds the founding topology, so found the cluster with fewer tenants, sites or links, and add the rest once it runs.")
    else manifest("v1"; "Secret"; .service) + {data: $files[.host]} end;

# A replica becomes ready only by talking to the others, so its name must resolve before that.
def service: manifest("v1"; "Service"; .service) + {
  spec: {clusterIP: "None", publishNotReadyAddresses: true, selector: own_label, ports: [{name: "https", port}]}};

def apart(labels): {labelSelector: {matchLabels: labels}, topologyKey: "kubernetes.io/hostname"};
def anti_affinity:
  if .role == "replica" then {requiredDuringSchedulingIgnoredDuringExecution: [apart(cell_replicas)]}
  elif .role == "agent" then
    {preferredDuringSchedulingIgnoredDuringExecution: [{weight: 100, podAffinityTerm: apart(site_agents)}]}
  else {} end;

# A bucket needs no volume, and no capability, since its store keeps each version whole.
def local_folders: .folders | map(select(.credentials_file == null));

# A relay's folders that lie in no other. The operator makes a claim for each.
def folder_claims:
  .service as $service | local_folders as $all | $all | unique_by(.path)
  | map(select(.path as $path | all($all[]; .path as $other | $path | startswith($other + "/") | not)))
  | map({path, claim: "\($service)-\(.name | dns_label)"})
  | (map(.claim) | repeated | select(length > 0) | refuse("two folders would share the claim \(.[0]). Rename one.")), .;

# Where a relay has its buckets' keys. The operator makes the Secret, since the kit never sees them.
def keys_folder:
  [.folders[].credentials_file // empty | sub("/[^/]*$"; "")] | unique
  | if length > 1 or any(test("^(/tmp|/(etc|run|opt)(/tollgate(/.*)?)?)?$")) then
      refuse("a relay's credentials files lie in \(map(. + "/") | join(", ")). Put them in one folder that holds nothing else, such as /etc/tollgate-keys/.")
    else .[] end;

# All replicas share one claim for it, which the operator makes.
def archive_folder: select(.role == "replica") | $archive // empty | select(startswith("file://")) | ltrimstr("file://");

def probe(path): {httpGet: {scheme: "HTTPS", path: path, port}, timeoutSeconds: 5};

# Only a file's owner may ask whether it is being written, without the CAP_LEASE that the baseline policy forbids.
# With CAP_SETUID, the relay asks as the owner. Kubernetes gives capabilities to
# root alone, so the container starts as root, and setpriv at once becomes the usual user with that one capability.
def with_cap_setuid:
  .command = ["setpriv", "--reuid=65532", "--regid=65532", "--keep-groups", "--inh-caps=-all,+setuid", "--ambient-caps=+setuid"]
    + .command
  | .securityContext *= {runAsNonRoot: false, runAsUser: 0, runAsGroup: 65532, capabilities: {add: ["SETUID"]}};

def container($data_dir): {
  name: "node",
  image: $image,
  # A replica deletes its founding ticket, which lies beside its configuration. A Secret is read-only.
  # The links are made once, and revoked.json joins the Secret only at the first revocation, so its link is made ahead.
  command: ["sh", "-c",
    "ln -sf /etc/tollgate/* /run/tollgate/ && ln -sf /etc/tollgate/revoked.json /run/tollgate/ && exec /opt/tollgate/bin/tollgate node --config \"$0\"",
    "/run/tollgate/\(.name).json"],
  resources: {requests: {cpu: "2", memory: "4Gi"}, limits: {memory: "4Gi"}},
  securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: ["ALL"]}},
  # A replica may take minutes to open a long history.
  startupProbe: (probe("/live") + {periodSeconds: 2, failureThreshold: 900}),
  livenessProbe: (probe("/live") + {periodSeconds: 10, failureThreshold: 6}),
  # The disruption budgets count on it, so it must not lag.
  readinessProbe: (probe("/health") + {periodSeconds: 2, failureThreshold: 1}),
  volumeMounts: [
    {name: "config", mountPath: "/etc/tollgate", readOnly: true},
    {name: "run", mountPath: "/run/tollgate"},
    {name: "tmp", mountPath: "/tmp"},
    (select(.role == "replica") | {name: "data", mountPath: $data_dir}),
    (archive_folder | {name: "archive", mountPath: .}),
    (keys_folder | {name: "keys", mountPath: ., readOnly: true}),
    (folder_claims | to_entries[] | {name: "folder-\(.key)", mountPath: .value.path, readOnly: true})]};

def pod($data_dir): {
  metadata: {
    labels: (own_label + {"tollgate.dev/role": .role, "tollgate.dev/cell": .cell, "tollgate.dev/site": .site}),
    # A relay reads its folders' rules and spare_up_to only at its start, so a change must make ./roll restart it.
    # The same goes for a replica's archive.
    annotations: ({"tollgate.dev/folders": (.folders | tojson)}
      + if .role == "replica" and $archive != null then {"tollgate.dev/archive": $archive} else {} end
      + if .spare_up_to == null then {} else {"tollgate.dev/spare-up-to": (.spare_up_to | tojson)} end)},
  spec: {
    nodeSelector: {"tollgate.dev/site": .site},
    affinity: {podAntiAffinity: anti_affinity},
    automountServiceAccountToken: false,
    securityContext: ({
      runAsNonRoot: true, fsGroup: 65532, fsGroupChangePolicy: "OnRootMismatch", seccompProfile: {type: "RuntimeDefault"}}
      # Each new pod would otherwise draw a level, and relabel its volume. After a crash, that unseals the folder.
      + if .role == "replica" then {seLinuxOptions: {level: "s0:c740,c741"}} else {} end),
    containers: [if all(local_folders[]; .immutable) then container($data_dir) else container($data_dir) | with_cap_setuid end],
    volumes: [
      {name: "config", secret: {secretName: .service, defaultMode: 288}},
      {name: "run", emptyDir: {}},
      {name: "tmp", emptyDir: {}},
      (archive_folder | {name: "archive", persistentVolumeClaim: {claimName: "tollgate-archive"}}),
      (.service as $service | keys_folder | {name: "keys", secret: {secretName: "\($service)-keys", defaultMode: 288}}),
      # Unless the claim is read-only, fsGroup would change the owner of every file in it.
      (folder_claims | to_entries[]
        | {name: "folder-\(.key)", persistentVolumeClaim: {claimName: .value.claim, readOnly: true}})]}};

def stateful_set($data_dir): manifest("apps/v1"; "StatefulSet"; .service) + {
  spec: {
    serviceName: .service,
    replicas: 1,
    # Otherwise a new image would restart all of a cell's replicas at once. ./roll restarts them in turn.
    updateStrategy: {type: "OnDelete"},
    selector: {matchLabels: own_label},
    template: pod($data_dir),
    volumeClaimTemplates: [select(.role == "replica") | {
      metadata: {name: "data"},
      spec: {accessModes: ["ReadWriteOnce"], resources: {requests: {storage: "500Gi"}}}}]}};

# One of a group at a time. maxUnavailable would not count a StatefulSet whose pod is gone, and so let a second go.
def budget(name; labels; if_unready): (length - 1) as $least | .[0] | manifest("policy/v1"; "PodDisruptionBudget"; name) + {
  spec: {minAvailable: $least, selector: {matchLabels: labels}, unhealthyPodEvictionPolicy: if_unready}};

def budgets:
  (map(select(.role == "replica")) | group_by(.cell)[]
    | budget("cell-\(.cell | dns_label)-replicas"; cell_replicas; "IfHealthyBudget")),
  (map(select(.role == "agent")) | group_by(.site)[]
    | budget("site-\(.site | dns_label)-agents"; site_agents; "AlwaysAllow"));

input | input as $files | input as $trust | .data_dir as $data_dir | (.exposure.folders // []) as $folders
| .exposure.spare_up_to as $spare_up_to
| seats
| (map(.namespace) | unique | select(length > 1)
    | refuse("the hosts are in the namespaces \(join(", ")). Use one, since a disruption budget sees no other.")),
  ([budgets, $trust * {metadata: {namespace: .[0].namespace}}, (.[] | .site as $site | .folders = (if .role == "relay" then $folders | map(select(.site == $site)) else [] end)
      | .spare_up_to = (if .role == "relay" then $spare_up_to else null end)
      | secret($files), service, stateful_set($data_dir))]
    | (map("\(.kind) \(.metadata.name)") | repeated | select(length > 0)
        | refuse("there would be two of \(.[0]). Give the cells, sites or hosts names that differ in more.")),
      {apiVersion: "v1", kind: "List", items: .})
