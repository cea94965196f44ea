# NEW44. `run` dropped exported shell options

Status: fixed

**Found by.** A tester that was a model, on real processes.

**How it showed.** With `set -euo pipefail; export SHELLOPTS`, a bash command went on past a failure under `run`, and exited with 0. `IFS`, `OPTIND`, `PS1` and others were changed or dropped too.

**Cause.** Bash stands between the caller and the command, and rewrites the variables that it has a use for. NEW8's fix could not put back those that are read-only.

**Fix.** The shell that starts the command compares what it would pass on with the environment that it was given, in `/proc`, and has `env` repair each difference. So no list of names is kept.
The launcher also turns off the exported options that would change its own work. Without `/proc`, only `SHELLOPTS` is repaired so, and that was not run.

**Test.** `test_run.py`: `test_the_command_is_started_as_it_would_be_without_run` compares the environment, descriptors and signals with the bare command's. It fails without the fix.

**The first case again.** Its script holds on real processes: the job stops with 1.

**Cost.** A command that is not found is now reported in the words of `env`.

**What else was weighed.** Giving `env -i` the whole environment would show every secret in it to `ps`.
