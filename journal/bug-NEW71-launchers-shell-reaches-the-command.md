# NEW71. What bash does at the launcher's start reaches the command of `run`

Status: open

**Found by.** A tester that was a model.

**How it showed.**

- The file that `BASH_ENV` names is run by the launcher, so its output, `cd` and `umask` reach a command that is no bash script.
- With `SHELLOPTS=onecmd` exported, `tollgate` exits with 0 and does nothing, as every bash script does.
- A blocked `SIGCHLD` is not passed on. That was not reproduced.
- With `JAVA_TOOL_OPTIONS=-verbose:gc`, Java's log went into the command's output.

**Cause.** `bin/tollgate` is a bash script, and bash acts on the first three before its first line. Java logs to the standard output by default.

**Fix.** Only the last. For `run`, the launcher turns Java's log off, and sends its warnings to the standard error. `TOLLGATE_JAVA_OPTIONS` can still turn it on.

**Test.** `test_javas_own_log_stays_out_of_the_commands_output` fails without that fix. `testing/bugs/launchers_shell.py` is the expected failure for the first two.

**What else was tried or weighed.** `set +t` on the first line comes too late. `bash -p` ignores both variables, but an option in the first line needs `/bin/bash` or `env -S`, which some systems lack. It would also
stop a `BASH_ENV` from setting `JAVA_HOME` for every command. That was not built.
