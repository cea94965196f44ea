# FL3. `CrashPointsTest` could end before its planted fault was reached

Status: fixed

Found by CI, and traced by a model: 1 of 350 plants was missed.

**Cause.** A trial ended 0.8 s after its cell had settled, and a slow victim had not synced its log three times by then.

**Fix.** A plant's trial goes on until its step comes, and fails after the same two minutes.

**Test.** The plants themselves.

**Run again.** Six runs of six passed on two busy cores.
