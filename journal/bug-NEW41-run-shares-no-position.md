# NEW41. `run` can lose what its command writes to an inherited file

Status: open

Found by a tester that was a model, on real processes.

With `3>out`, the caller's next write overwrote the command's. With `>out 3>&1`, the command's two streams overwrote each other. `run` exited with 0. Files opened with `>>` are right.

**Cause.** NEW9's fix opens each descriptor anew, so it shares no position with the caller's. Java 17 cannot hand a child the descriptor itself.

**Set aside.** Refusing every such file, which would also refuse the usual `9>lock` of `flock`. The launcher could keep a shell that starts the command instead.

**Expected failure.** `testing/bugs/shared_position.py`.
