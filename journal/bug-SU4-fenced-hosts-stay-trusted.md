# SU4. After `fence` and `cell move`, `configure` refuses to drop the lost hosts

Status: open

A cell is lost and fenced, all that it owned is moved, and its site is retired. Without that site's hosts, `configure` exits with "has no hosts, but eu-replica-1 runs there". So their certificates stay trusted, and the lost machine's agent still gets queries admitted.
A made-up host in place of the lost one does revoke them.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** A kit learns of a fence only by `--join` (`Seating`).

**Right.** The fenced replicas are dropped, and the hosts' certificates are revoked. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts SU4`. That script has not yet been seen to show it in its present form.
