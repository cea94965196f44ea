# shellcheck shell=bash
# What .ci/run and .ci/quick share: running suites side by side, and testing a module without building it again.
# Source it from the root of the repository. See journal/quick-ci.md.

cores=$(nproc)
logs=$PWD/target/ci
rm -rf "$logs" && mkdir -p "$logs"

# A node sizes itself as if its cluster had the machine alone. Here many share it, and none lives long enough to repay a large heap or the optimizing compiler.
export TOLLGATE_NODE_OPTIONS="-XX:TieredStopAtLevel=1 -Xms48m"

# The running suites, by process ID.
declare -A suite_name=() suite_cores=() suite_start=() suite_log=()
busy_cores=0 summary=() failed=()
trap 'for pid in "${!suite_name[@]}"; do kill -- "-$pid" 2>/dev/null || true; done' EXIT

# need COMMAND[=PACKAGE]...: installs the Debian package of each command that is missing.
need() {
  local tool missing=() sudo=()
  for tool in "$@"; do command -v "${tool%=*}" >/dev/null || missing+=("${tool#*=}"); done
  [ ${#missing[@]} -eq 0 ] && return
  [ "$(id -u)" -eq 0 ] || sudo=(sudo)
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "${missing[@]}"
}

# start CORES NAME COMMAND...: starts a suite that keeps about so many cores busy, as soon as they are free.
# Many tests have time limits, so the machine is never overbooked. A suite that wants more than it has runs alone.
start() {
  local wanted=$(($1 < cores ? $1 : cores)) log=$logs/${2//[\/ ]/-}.log
  while ((busy_cores + wanted > cores)); do collect; done
  # Without job control, a background command ignores SIGINT, and so does every process that its tests start.
  set -m
  (
    TIMEFORMAT='CPU %0U %0S'
    set +e
    time { (set -e && "${@:3}") >"$log" 2>&1; }
  ) </dev/null 2>"$log.cpu" &
  set +m
  suite_name[$!]=$2 suite_cores[$!]=$wanted suite_start[$!]=$SECONDS suite_log[$!]=$log
  busy_cores=$((busy_cores + wanted))
}

# Waits a moment, and prints the whole output of each suite that has ended.
collect() {
  local pid result took cpu
  sleep 0.2
  for pid in "${!suite_name[@]}"; do
    kill -0 "$pid" 2>/dev/null && continue
    wait "$pid" && result=passed || result=FAILED
    took=$((SECONDS - suite_start[$pid]))
    cpu=$(awk '/^CPU / { print $2 + $3 }' "${suite_log[$pid]}.cpu")
    printf '\n== %s %s in %d s\n' "${suite_name[$pid]}" "$result" "$took"
    cat "${suite_log[$pid]}"
    summary+=("$(printf '%-6s %6d %6d %6s  %s' "$result" "${suite_start[$pid]}" "$took" "$cpu" "${suite_name[$pid]}")")
    [ "$result" = passed ] || failed+=("${suite_name[$pid]}")
    busy_cores=$((busy_cores - suite_cores[$pid]))
    unset "suite_name[$pid]"
  done
}

await_suites() {
  while [ ${#suite_name[@]} -gt 0 ]; do collect; done
}

# Waits for the suites that have started. If one has failed, it ends the run.
finish_stage() {
  await_suites
  [ ${#failed[@]} -eq 0 ] || finish || exit 1
}

# Waits for the suites that have started, and prints the summary. It fails if one of them did.
finish() {
  local name
  await_suites
  printf '\n== Summary, in seconds. CPU leaves out clusters that detach. The logs are in %s.\n' "${logs#"$PWD/"}"
  printf '%-6s %6s %6s %6s  %s\n' result start took CPU suite
  printf '%s\n' "${summary[@]}"
  for name in "${failed[@]}"; do
    printf '\nFAILED: %s\n' "$name"
    .ci/causes "$logs/${name//[\/ ]/-}.log"
  done
  printf '\n%d of %d suites failed, in %d s on %d cores.\n' ${#failed[@]} ${#summary[@]} "$SECONDS" "$cores"
  [ ${#failed[@]} -eq 0 ]
}

maven() { ./mvnw -B --no-transfer-progress -Pspark "$@"; }

# One Maven holds each module back until the tests of those that it depends on have ended. So the build leaves its jars
# in a repository of this run's own, and each module's tests have a Maven that finds them there.
repository=$logs/repository
from_build=("-Dmaven.repo.local=$repository" "-Dmaven.repo.local.tail=$HOME/.m2/repository")

# Failsafe takes no notice of -DskipTests.
build() {
  maven -T1C -Dquick -Parchive -DskipTests -DskipITs verify deploy:deploy "-DaltDeploymentRepository=ci::file://$repository"
  # Surefire and the checks fetch their parts only as they run. One small module does that, so that no two Mavens do at once.
  maven "${from_build[@]}" -pl runtime/clock verify
}

# The formatter, the linter and the null check cost ten times as much as the build, so they too take the modules side by side.
lint_module() { maven "${from_build[@]}" -pl "$1" spotless:check test-compile; }

# Every module with Java in it, the largest first. The Spark trial stands outside the build.
# shellcheck disable=SC2034 # The scripts that source this one use it.
mapfile -t modules < <(du -s ./*/*/src/*/java | sort -rn | cut -d/ -f2,3 | awk '!seen[$0]++ && $0 != "testing/spark"')

# test_module MODULE [MAVEN_OPTION...]. It names the profiles to leave out, since -Dquick would also skip ArchiveIT.
test_module() { maven --offline "${from_build[@]}" '-Pbuilt,!checks,!archive' -pl "$@" verify; }

# The trial's first build fetches Spark, and its pom stands outside the main build.
build_spark_trial() { ./mvnw -B --no-transfer-progress -f testing/spark/pom.xml compile spotless:check; }

check_shell() { git grep --untracked -lE '^#(!/usr/bin/env |!/bin/| shellcheck shell=)bash' -- ':!*.md' | xargs shellcheck -x; }

# For suites that only compute, so that they give way to those with time limits.
yielding() { renice -n 15 -p "$BASHPID" >/dev/null && "$@"; }
