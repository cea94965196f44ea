# DV3. A stopped caller's withdrawal ends the lease of another caller that is running

Status: open

B's submit is lost on its way, and B gets SIGTERM. It reads 404, and sends `cancel` under its own name, which takes 2 s to arrive. Meanwhile A reserves the same ID, and runs.
A's lease is cancelled, its 90 of 100 cores go to another tenant, and A runs on until its next renewal. Python and `run` both do it.

**Found by** a tester that was a model, on real processes.

**Cause.** The clients read, and then cancel. For a lease that nobody has resumed, `LeaseManager` takes any name.

**Right.** A's lease stays held, since its label names another holder than the cancel does. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts DV3` shows it.
