# NEW8. The launcher changed the variables of `run`'s command

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** Exported variables called `script`, `options`, `home`, `jar`, `java` or `allowed` reached the job with the
launcher's values.

**Cause.** Assigning to a variable that the caller has exported changes the export.

**Fix.** The launcher saves its exports first, and puts them back before it starts Java.

**Test.** `test_run.py`: `test_the_command_gets_its_callers_variables`.

**The first case again.** Its script holds on real processes: no variable is changed.
