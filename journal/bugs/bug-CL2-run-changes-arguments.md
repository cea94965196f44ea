# CL2. `run` changed non-ASCII arguments

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With no UTF-8 locale, the command got `Z??rich` for `Zürich`, matched no rows, and `run` exited with 0.

**Cause.** The JVM decodes its arguments, and encodes a child's, by the locale.

**Fix.** `run` reads the bytes from `/proc/self/cmdline`, and writes them to a private file. A shell reads that, and becomes the
command. The shell also gives 126 for a command that is not executable.

**Test.** `test_run.py`: `test_the_command_gets_its_arguments_byte_for_byte`, in two locales, with invalid UTF-8 too.

**The first case again.** Its script holds on real processes: the job counts 2 rows.

**Cost.** `run` needs `bash`, as the launcher already does.

**What else was tried or weighed.** Setting a locale in the launcher would have changed the command's environment, and still lost
bytes that are not UTF-8.
