# NEW107: Java's output and `FUNCNEST` still reached the command of `run`

Status: fixed

**Found by** a tester that was a model, against NEW71's fix. With `_JAVA_OPTIONS=-verbose:gc` or `-XX:+PrintCommandLineFlags`, Java's lines were in the command's output.
With `FUNCNEST=1` exported, the command did not run.

**Cause.** NEW71 turned Java's log off by an option, which later options override. `bash -p` still heeds `FUNCNEST`.

**Fix.** On Linux the command gets its output from the shell that stays behind, so the launcher now gives Java the standard error in its place, unless help is asked for.
Both scripts unset `FUNCNEST`, and the command gets it back as it does bash's other variables. Without `/proc`, Java must pass the output on, and only NEW71's option applies.

**Tests.** One more case in each of NEW71's two tests. Both failed before the fix.
