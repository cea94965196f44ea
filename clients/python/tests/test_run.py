"""What `tollgate run` hands to its command, and how it stops it, beside real nodes."""

import json
import os
import signal
import socket
import subprocess
import sys
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
from conftest import LONGEST_WAIT_S, TOLLGATE, lives, until

from tollgate import Client, Query

# It has no parent, session or variable in common with the command, and ignores SIGTERM.
DAEMON = """(env -i setsid sh -c 'trap "" TERM; echo $$ >pid.new; mv pid.new pid; exec sleep 1000' &) >/dev/null 2>&1
until [ -e pid ]; do sleep 0.1; done; """


class Run:
    def __init__(self, url: str, folder: Path, stack: ExitStack, prepare: Callable[[], None]) -> None:
        self.folder, self.stack, self.prepare = folder, stack, prepare
        self.client = Client(url, patience_s=LONGEST_WAIT_S)
        self.words = [str(TOLLGATE), "run", "--patience", str(LONGEST_WAIT_S), "--url", url, "query.json", "--"]
        self.query: Query = {
            "id": f"{uuid.uuid4().hex}@fra",
            "duration_s": 60,
            "lease_s": 3000,
            "max_wait_s": LONGEST_WAIT_S,
            "inputs": [{"sites": ["fra"], "gb": 0, "cores": 1}],
        }

    def start(self, *command: str | bytes, **options: Any) -> "subprocess.Popen[bytes]":
        (self.folder / "query.json").write_text(json.dumps(self.query))
        options = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, **options}
        process = subprocess.Popen([*self.words, *command], cwd=self.folder, preexec_fn=self.prepare, **options)
        self.stack.callback(kill, -self.stack.enter_context(process).pid)
        return process

    def output(self, *command: str | bytes, **options: Any) -> bytes:
        process = self.start(*command, **options)
        printed = process.communicate(timeout=LONGEST_WAIT_S)[0]
        assert process.returncode == 0
        return printed

    def daemon(self) -> int:
        until((self.folder / "pid").exists)
        pid = int((self.folder / "pid").read_text())
        self.stack.callback(lambda: kill(pid) if lives(pid) else None)
        return pid

    def state(self) -> str | None:
        record = self.client.get(self.query["id"])
        return record.lease_state if record else None


def as_a_job() -> None:
    os.setpgrp()
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def as_a_job_with_a_child() -> None:
    as_a_job()
    if os.fork() == 0:
        os.closerange(0, 1024)
        os.execlp("sleep", "sleep", "1000")


def kill(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGKILL)


@pytest.fixture
def run(nodes: list[dict[str, Any]], tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Run]:
    with ExitStack() as stack:
        yield Run(nodes[0]["url"], tmp_path, stack, getattr(request, "param", as_a_job))


# If its process has a child already, the launcher starts `run` in another.
in_both_ways = pytest.mark.parametrize("run", [as_a_job, as_a_job_with_a_child], indirect=True)


@pytest.mark.parametrize("locale", ["C", "C.UTF-8"])
def test_the_command_gets_its_arguments_byte_for_byte(run: Run, locale: str) -> None:
    words = ["Zürich".encode(), "Zärich".encode(), b"\xff\xc3", b"", b"a b\n'\"$x\\", b"--json", b"--", b"@file"]
    printed = run.output("printf", "%s\\0", *words, env={**os.environ, "LC_ALL": locale})
    assert printed.split(b"\0")[:-1] == words


def test_a_command_is_told_its_memory_and_its_forks_count_once(run: Run) -> None:
    run.query["inputs"][0]["resources"] = {"memory_gb": 0.25}
    job = "import os, time; held = b'x' * 150_000_000; os.fork(); os.fork(); time.sleep(2)"
    assert run.output("sh", "-c", f'echo $TOLLGATE_MEMORY_GB; {sys.executable} -c "{job}"') == b"0.25\n"
    record = run.client.get(run.query["id"])
    assert record
    assert record.placement
    assert record.placement.resources == {"fra": {"memory_gb": 0.25}}


def test_a_command_that_passes_its_memory_is_killed(run: Run) -> None:
    run.query["inputs"][0]["resources"] = {"memory_gb": 0.1}
    job = "import signal, time; signal.signal(15, signal.SIG_IGN); held = b'x' * 150_000_000; time.sleep(1000)"
    process = run.start(sys.executable, "-c", job, stderr=subprocess.PIPE)
    assert b"and its query reserved 0.1. Ask for more memory_gb." in process.communicate(timeout=LONGEST_WAIT_S)[1]
    assert process.returncode != 0
    assert run.state() == "cancelled"


def test_the_command_gets_its_callers_variables(run: Run) -> None:
    given = {name: f"my {name}\n".encode() + b"\xff" for name in ("script", "options", "home", "jar", "java", "a.b")}
    printed = run.output("env", "-0", env={**os.environ, **given})
    got = {name.decode(): value for name, _, value in (pair.partition(b"=") for pair in printed.split(b"\0"))}
    assert {name: got.get(name) for name in given} == given
    assert {name for name in got.keys() - os.environ.keys() - given.keys() if "tollgate" in name} == set()


def test_the_command_gets_its_callers_descriptors(run: Run) -> None:
    (run.folder / "rows").write_text("read already\nrest\n")
    (run.folder / "log").write_text("earlier\n")
    run.words[:0] = ["bash", "-c", 'exec 3<rows 4>>log; read -r <&3; exec "$@" <(echo piped)', "caller"]
    assert run.output("sh", "-c", 'cat "$1" - <&3; echo later >&4', "job") == b"piped\nrest\n"
    assert (run.folder / "log").read_text() == "earlier\nlater\n"


def test_the_command_shares_positions_locks_and_sockets_with_its_caller(run: Run) -> None:
    caller = 'exec >out 3>&1 250>lock; flock 250; echo header; "$@"; echo trailer >&3'
    run.words[:0] = ["bash", "-ec", caller, "caller"]
    ours, its = map(run.stack.enter_context, socket.socketpair())
    job = f"echo 1 >&3; echo 2; echo 3 >&3; flock -n 250; echo sent >&{its.fileno()}"
    run.output("bash", "-ec", job, pass_fds=[its.fileno()])
    assert (run.folder / "out").read_text().split() == ["header", "1", "2", "3", "trailer"]
    assert ours.recv(100, socket.MSG_DONTWAIT) == b"sent\n"


@in_both_ways
def test_the_command_is_started_as_it_would_be_without_run(run: Run) -> None:
    """Bash has its own use for each of these variables."""
    options = "allexport:errexit:monitor:noclobber:noglob:nounset:pipefail:xtrace"
    env = {name: os.environ[name] for name in ("PATH", "JAVA_HOME") if name in os.environ}
    env |= {"SHELLOPTS": options, "BASHOPTS": "failglob", "POSIXLY_CORRECT": "1", "OLDPWD": "/absent", "TMOUT": "0.01"}
    env |= dict.fromkeys(("IFS", "OPTIND", "LINENO", "PS1", "PPID", "RANDOM"), "7")
    job = run.folder / "day=17"
    job.write_text("#!/bin/sh\ntr '\\0' '\\n' </proc/$$/environ; ls /dev/fd; grep 'Sig[BI]' /proc/self/status")
    job.chmod(0o700)
    bare = subprocess.check_output([job], env=env, stdin=subprocess.DEVNULL, preexec_fn=as_a_job)
    under = run.output(str(job), env=env)
    assert sorted(line for line in under.splitlines() if b"TOLLGATE_" not in line) == sorted(bare.splitlines())


@pytest.mark.parametrize(
    "variable",
    [
        {"BASH_ENV": "./profile"},
        {"SHELLOPTS": "onecmd"},
        {"SHELLOPTS": "noexec"},
        {"BASH_FUNC_exec%%": "() { :; }"},
        {"FUNCNEST": "1"},
    ],
)
def test_what_bash_reads_at_its_start_does_not_reach_the_command(run: Run, variable: dict[str, str]) -> None:
    (run.folder / "profile").write_text("echo from the profile; cd /; umask 777")
    command = [
        sys.executable,
        "-c",
        f"import os; print(os.getcwd(), os.umask(0), os.environ[{next(iter(variable))!r}])",
    ]
    env = {**os.environ, **variable}
    assert run.output(*command, env=env) == subprocess.check_output(command, env=env, cwd=run.folder)


@pytest.mark.parametrize(
    "variable",
    [{"JAVA_TOOL_OPTIONS": "-verbose:gc"}, {"_JAVA_OPTIONS": "-verbose:gc -XX:+PrintCommandLineFlags"}],
)
def test_javas_own_log_stays_out_of_the_commands_output(run: Run, variable: dict[str, str]) -> None:
    assert run.output("echo", "ran", env={**os.environ, **variable}) == b"ran\n"


@pytest.mark.parametrize(("command", "status"), [("./absent", 127), ("./query.json", 126), ("./script", 127)])
def test_a_command_that_cannot_start_is_cancelled(run: Run, command: str, status: int) -> None:
    (run.folder / "script").write_text("#!/absent\n")
    (run.folder / "script").chmod(0o700)
    assert run.start(command).wait(LONGEST_WAIT_S) == status
    assert run.state() == "cancelled"


@in_both_ways
def test_a_commands_status_outlasts_its_files(run: Run) -> None:
    assert run.start("sh", "-c", 'rm -r "${TOLLGATE_DOWN_FILE%/*}"; exit 127').wait(LONGEST_WAIT_S) == 127
    assert run.state() == "completed"


def test_the_daemon_of_a_run_within_a_run_is_stopped(run: Run) -> None:
    (run.folder / "inner.json").write_text(json.dumps({**run.query, "id": "inner-" + run.query["id"]}))
    run.stack.callback(run.client.cancel, "inner-" + run.query["id"], holder="no name")
    process = run.start(*run.words[:-2], "inner.json", "--", "sh", "-c", DAEMON + "sleep 1000")
    daemon = run.daemon()
    process.kill()
    until(lambda: not lives(daemon))


def test_what_a_command_leaves_running_is_stopped_before_the_query_is_completed(run: Run) -> None:
    run.start("sh", "-c", DAEMON)
    daemon = run.daemon()
    until(lambda: run.state() == "completed")
    assert not lives(daemon)


# The second is what sudo does, through pam_limits.
@pytest.mark.parametrize(("caller", "command"), [("ulimit -x 65536", ":"), (":", "ulimit -S -x hard")])
@in_both_ways
def test_a_daemon_without_the_mark_is_stopped(run: Run, caller: str, command: str) -> None:
    run.words[:0] = ["bash", "-ec", caller + '; exec "$@"', "caller"]
    run.start("bash", "-ec", f"{command}; {DAEMON}")
    daemon = run.daemon()
    until(lambda: run.state() == "completed")
    assert not lives(daemon)


def test_orphans_are_reaped_and_the_callers_own_children_are_left_alone(run: Run) -> None:
    run.words[:0] = ["bash", "-c", 'sleep 1000 >/dev/null & echo $! >pid; exec "$@"', "caller"]
    run.output("sh", "-c", '(sleep 0.1 & echo $! >orphan); while [ -e "/proc/$(cat orphan)" ]; do sleep 0.1; done')
    assert lives(run.daemon())


def test_a_daemon_that_the_callers_own_work_leaves_later_is_left_alone(run: Run) -> None:
    helper = "until [ -e started ]; do sleep 0.1; done; (sleep 1000 & echo $! >pid.new); mv pid.new pid"
    run.words[:0] = ["bash", "-c", f'({helper}) >/dev/null & exec "$@"', "caller"]
    run.output("sh", "-c", "touch started; until [ -e pid ]; do sleep 0.1; done")
    assert lives(run.daemon())


def test_work_that_cannot_be_killed_keeps_its_room(run: Run) -> None:
    (run.folder / "deny.c").write_text("int kill(int pid, int signal) { return -1; }")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", "deny.so", "deny.c"], cwd=run.folder, check=True)
    env = {**os.environ, "LD_PRELOAD": str(run.folder / "deny.so")}
    said = run.folder / "said"
    process = run.start("sh", "-c", DAEMON, env=env, stderr=run.stack.enter_context(said.open("w")))
    daemon = run.daemon()
    until(lambda: "could not be killed" in said.read_text())
    process.terminate()
    assert process.wait(LONGEST_WAIT_S) != 0
    assert (run.state(), lives(daemon)) == ("held", True)
    run.client.cancel(run.query["id"], holder="no name")


@in_both_ways
def test_ctrl_c_stops_everything_and_cancels(run: Run) -> None:
    process = run.start("sh", "-c", "trap 'exit 0' INT; " + DAEMON + "sleep 1000 & wait")
    daemon = run.daemon()
    os.killpg(process.pid, signal.SIGINT)
    assert process.wait(LONGEST_WAIT_S) != 0
    assert not lives(daemon)
    assert run.state() == "cancelled"


def test_a_kill_of_the_whole_group_leaves_the_watchdog(run: Run) -> None:
    process = run.start("sh", "-c", DAEMON + "sleep 1000")
    daemon = run.daemon()
    os.killpg(process.pid, signal.SIGKILL)
    until(lambda: not lives(daemon))


@in_both_ways
def test_a_kill_during_the_grace_leaves_the_watchdog(run: Run) -> None:
    process = run.start("sh", "-c", "trap 'sleep 1; touch asked' TERM; " + DAEMON + "while :; do sleep 0.1; done")
    daemon = run.daemon()
    process.terminate()
    until(lambda: (run.folder / "asked").exists() or not lives(daemon))
    process.kill()
    until(lambda: not lives(daemon))


def test_a_command_that_leaves_nothing_running_is_not_said_to(run: Run) -> None:
    assert b"left running" not in run.output("true", stderr=subprocess.STDOUT)


def test_a_frozen_run_loses_its_command_and_says_so(run: Run) -> None:
    run.query["lease_s"] = 30
    process = run.start("sh", "-c", "trap 'exit 0' TERM; " + DAEMON + "sleep 1000 & wait")
    daemon = run.daemon()
    os.killpg(process.pid, signal.SIGSTOP)
    until(lambda: not lives(daemon))
    os.killpg(process.pid, signal.SIGCONT)
    assert process.wait(LONGEST_WAIT_S) != 0


def test_a_full_stderr_does_not_keep_the_command_alive(run: Run) -> None:
    unread, full = os.pipe()
    os.set_blocking(full, False)
    with suppress(BlockingIOError):
        while True:
            os.write(full, b"x" * 512)
    os.set_blocking(full, True)
    run.stack.callback(os.close, unread)
    run.stack.callback(os.close, full)
    # The JVM itself would say that it has picked these up.
    quiet = {name: value for name, value in os.environ.items() if not name.endswith("_OPTIONS")}
    process = run.start("sh", "-c", DAEMON + "sleep 1000", stderr=full, env=quiet)
    daemon = run.daemon()
    process.terminate()
    assert process.wait(LONGEST_WAIT_S) != 0
    assert not lives(daemon)
    assert run.state() == "cancelled"


def test_the_command_is_told_what_was_down_from_the_start(run: Run, nodes: list[dict[str, Any]]) -> None:
    agent = next(node for node in nodes if node["role"] == "agent" and node["site"] == "ams")
    run.query["compute_sites"], run.query["inputs"][0]["sites"] = ["ams"], ["ams"]
    run.query["labels"] = {"tollgate.holder": "restarted"}
    run.client.submit(run.query)
    os.kill(agent["pid"], signal.SIGSTOP)
    try:
        until(lambda: run.client.renew(run.query["id"]).down)
        assert run.output("sh", "-c", 'cat "$TOLLGATE_DOWN_FILE"') == b"ams\n"
    finally:
        os.kill(agent["pid"], signal.SIGCONT)
