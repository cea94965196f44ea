# shellcheck shell=bash
# What docs/runbook.md calls. Source it in bash, in the folder that holds kit/. It needs jq, curl, openssl and ssh.

export TOLLGATE_URL TOLLGATE_CA TOLLGATE_TOKEN
TOLLGATE_URL=$(jq -r '[.nodes[] | select(.role == "agent").url] | join(",")' kit/cluster.json)
TOLLGATE_CA=$PWD/kit/authority.pem
TOLLGATE_TOKEN=$(cat kit/operator.token)

# nodes ROLE [CELL]. Standbys count as replicas too, since the kit does not know which of them vote by now.
nodes() {
  jq -r --arg role "$1" --arg cell "${2:-}" \
    '.nodes[] | select((.role == $role or [.role, $role] == ["standby", "replica"]) and ($cell == "" or .cell == $cell)).name' kit/cluster.json
}

url_of() {
  jq -er --arg name "$1" '.nodes[] | select(.name == $name).url' kit/cluster.json
}

# on NODE COMMAND...
on() {
  local host
  host=$(url_of "$1") || { echo "kit/cluster.json has no node $1." >&2; return 2; }
  host=${host#https://}
  host=${host%:*}
  ssh -n "root@${host//[][]/}" "${@:2}" # ssh takes an IPv6 address without a URL's brackets.
}

# health NODE...: says why each is not ready, and fails if any is not.
health() {
  local node answer status=0
  for node in "$@"; do
    if answer=$(curl -sS --fail-with-body --max-time 10 --cacert "$TOLLGATE_CA" "$(url_of "$node")/health" 2>&1); then
      echo "$node: ready"
    else
      echo "$node: ${answer//$'\n'/ }"
      status=1
    fi
  done
  return $status
}

# await NODE...: gives up after AWAIT_S seconds.
await() {
  local deadline=$((SECONDS + ${AWAIT_S:-600}))
  until health "$@" >/dev/null; do
    [ $SECONDS -lt $deadline ] || { health "$@"; return; }
    sleep 1
  done
}

# unrevoked_key URL LIST: the hash of that node's key, if the authority has signed its certificate and the list lacks it.
unrevoked_key() {
  local address=${1#https://} shown
  address=${address%%/*}
  if ! shown=$(timeout 20 openssl s_client -connect "$address" -CAfile "$TOLLGATE_CA" -verify_return_error </dev/null 2>/dev/null); then
    echo "$address shows no certificate that the authority has signed." >&2
    return 1
  fi
  if ! jq -e --arg hash "$(openssl x509 -outform der <<<"$shown" | openssl dgst -sha256 -r | cut -d' ' -f1)" \
    --arg name "$(openssl x509 -noout -subject -nameopt multiline <<<"$shown" | sed -n 's/^ *commonName *= //p')" \
    --argjson from "$(date -d "$(openssl x509 -noout -startdate <<<"$shown" | cut -d= -f2)" +%s)" \
    'all(.sha256[]; . != $hash) and $from >= (.valid_from_before[$name] // 0)' "$2" >/dev/null; then
    echo "$address is not trusted, by $2. If it is one of your nodes, give it its files from the kit." >&2
    return 1
  fi
  openssl x509 -noout -pubkey <<<"$shown" | openssl pkey -pubin -outform der | openssl dgst -sha256 -binary | base64
}

# api ARGUMENT... URL: curl, as the operator. It reads no revoked.json, so it is held to a key that has been checked.
api() {
  local key pin=() list=${TOLLGATE_CA%/*}/revoked.json
  if [ -e "$list" ]; then
    key=$(unrevoked_key "${*: -1}" "$list") || return
    pin=(--pinnedpubkey "sha256//$key")
  fi
  curl -fsS --max-time 20 --cacert "$TOLLGATE_CA" "${pin[@]}" -H @<(echo "Authorization: Bearer $TOLLGATE_TOKEN") "$@"
}

# quotes NODE: fails unless a query gets from the node to its cell's leader and back, which shows that their releases agree.
quotes() {
  jq --arg name "$1" '.nodes[] | select(.name == $name) | {duration_s: 1, inputs: [{sites: [.site], gb: 0, cores: 1}]}' \
    kit/cluster.json | api --data-binary @- -o /dev/null "$(url_of "$1")/v1/quote"
}

# is_fenced CELL: by the first agent that answers.
is_fenced() {
  local url answer
  for url in ${TOLLGATE_URL//,/ }; do
    if answer=$(api "$url/v1/topology" 2>/dev/null); then
      jq -e --arg cell "$1" '.fenced_cells | index($cell)' <<<"$answer" >/dev/null
      return
    fi
  done
  return 1
}

# roll CELL: restarts its nodes one at a time. All must be ready first, so that the cell keeps its majority.
# Of a fenced cell it restarts only the agents, whose sites another cell may have taken over.
roll() {
  local node replicas
  mapfile -t replicas < <(nodes replica "$1")
  [ -n "${replicas[*]}$(nodes agent "$1")" ] || { echo "kit/cluster.json has no cell $1." >&2; return 2; }
  if is_fenced "$1"; then replicas=(); fi
  for node in $(nodes agent "$1") $(printf '%s\n' "${replicas[@]}" | tac); do
    if await "${replicas[@]}" && on "$node" systemctl restart "tollgate@$node" && await "$node" && quotes "$node"; then
      echo "$node has restarted."
    else
      echo "Stopped at $node." >&2
      return 1
    fi
  done
}
