# RV4. A relay serves no mutable folder if `/tmp` is `noexec`

Status: open

A relay runs as docs/deployment.md says, as a user with no home, on a host whose `/tmp` is mounted `noexec`. It starts. Then `/health` and each read of a folder that is not `immutable` give 502, the reads with "failed to map segment from shared object".

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** `Writers` first loads JNA at a read or a health check. Without a home, JNA unpacks its library into the temporary folder.

**Right.** The relay serves the folder, or refuses to start and names the cure. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RV4`. That script has not yet been seen to show it in its present form.
