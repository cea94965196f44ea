# `what-if` dropped a tenant's other limits

Status: fixed

`what-if --max-cores` with the quota that a tenant already had took refusals from 80% to 0.

**Found by** a tester that was a model.

**Cause.** The tenant was rebuilt from four of its ten fields, so its budget vanished.

**Fix.** One field is edited. A tenant that shares the limits of `*` is refused, with the cure.

**Test.** `TrueFiguresTest.editingOneLimitKeepsTheTenantsOthers`, which takes the first case's steps through the command.
