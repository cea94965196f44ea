# MA26. `run` with a deadline does not slow docker or ssh work

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

`finish_within_s` or `preemptible` makes `can_slow` true by default, and `run` slows a command by SIGSTOP. Work behind `docker run`, `ssh` or a database client then uses all its cores for the whole run, on a floor that may be 0, with no warning.

**Where it was admitted.** `docs/command-line.md` (Speeds), `journal/holders-and-speeds.md`

**The code.** Code read. `core/model/src/main/java/dev/tollgate/model/Query.java:250-252`, `tools/cli/src/main/java/dev/tollgate/cli/Pauser.java`.

**It takes** plain use.

**A cure to try.** Have `run` pause only on an explicit `can_slow: true` or `--follows-speed`, and reserve in full otherwise.
