# NEW44. `run` drops exported shell options

Status: open

Found by a tester that was a model, on real processes.

With `set -euo pipefail; export SHELLOPTS`, a bash command went on past a failure under `run`, and exited with 0.

**Cause.** Two shells stand between the caller and the command, and each rewrites an exported `SHELLOPTS` with its own options. NEW8's fix cannot put it back, since it is read-only.

**Not tried.** Carrying its value under another name, and setting it with `env`.

**Expected failure.** `testing/bugs/shell_options.py`.
