# NEW5127. Near its limit of open files, Python gives leases that have no stand-in, and loses them

Status: open

Rank 2: lost leases, though only with about as many leases as the process may have open files. A tester that was a model found it, on a real cluster with no fault.

**Promise.** The Python client keeps its leases through a long call that holds the interpreter's lock. If its helper cannot start, `reserve` raises `NoStandIn`. The manual names no limit on leases, but for 2,000 in a group.

**Steps.** `testing/bugs/scripts/python_leases_use_up_descriptors.py`

1. Under a limit of 256 open files, macOS's default, `reserve` 270 queries with a `lease_s` of 20.
2. Keep the interpreter's lock for 25 s.

Every `reserve` succeeds, and the last ones only log a warning. In two runs, 31 and 92 leases were lost during the call. With a limit of 4,096, none was. Linux's usual 1,024 was not tried.

**Cause.** `mmap` keeps a copy of its descriptor, so each lease's `Cover` holds one, in the holder and in the stand-in. `_cover.require` tests for one free descriptor, where `cover` needs two, and `cover` then only warns. So `NoStandIn` is never raised.
By the code, leases that have a cover can be lost too, since the stand-in has the same limit, and renews each lease on a connection of its own.

**Cure to try.** Keep all covers in one shared mapping, and bound the stand-in's connections. Make the cover before the submit, and raise `NoStandIn` if that fails.
