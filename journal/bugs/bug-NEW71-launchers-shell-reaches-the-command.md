# NEW71. What bash does at the launcher's start reached the command of `run`

Status: fixed

**Found by.** A tester that was a model.

**How it showed.**

- The file that `BASH_ENV` names was run by the launcher, so its output, `cd` and `umask` reached a command that is no bash script.
- With `SHELLOPTS=onecmd` or `noexec` exported, `tollgate` exited with 0 and did nothing. An exported function could stand in for any of the launcher's commands.
- With `JAVA_TOOL_OPTIONS=-verbose:gc`, Java's log went into the command's output.

**Cause.** `bin/tollgate` is a bash script, and bash acts on its environment before the first line. Java logs to the standard output by default.

**Fix.** The launcher's first line is `#!/bin/bash -p`, with which bash takes no options, functions or start-up file from the environment. The command still gets those variables.
For `run`, the launcher turns Java's log off, and sends its warnings to the standard error.

**Tests.** `test_what_bash_reads_at_its_start_does_not_reach_the_command` and `test_javas_own_log_stays_out_of_the_commands_output`, on real processes. Each fails without its fix.

**What else was tried or weighed.** `set +t` on the first line comes too late. `env -S bash -p` would find bash anywhere, but BusyBox and coreutils before 8.30 lack `-S`.
A first stage in `/bin/sh` fails twice: dash drops variables whose names it does not like, and where `sh` is bash it obeys `SHELLOPTS` too.

**Cost.** A system with no `/bin/bash` must run `bash bin/tollgate`, and a `BASH_ENV` file can no longer set `JAVA_HOME` for the launcher.
Where there is no `/proc`, the caller's `SHELLOPTS` is read back with `ps`. That line was run only on Linux, by itself.

The tester also suspected that a blocked `SIGCHLD` is not passed on. Bash unblocks it before any line of a script, so no script can know of it. The manual does not promise the signal mask.
