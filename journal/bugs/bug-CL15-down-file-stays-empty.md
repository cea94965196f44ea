# CL15. `TOLLGATE_DOWN_FILE` stayed empty

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** The first answer already listed a site as down, and the file never did.

**Cause.** It was written only when the list changed.

**Fix.** `run` writes it before the command starts, and whenever it differs from the reservation's list.

**Test.** `test_run.py`: `test_the_command_is_told_what_was_down_from_the_start`.

**The first case again.** Its script holds on real processes: the file lists b.
