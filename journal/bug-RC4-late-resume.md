# RC4. A late copy of a `resume` takes the lease back from the next holder

Status: open

B's resume is held up in a paused node or behind a cut, and its client repeats it at another node. B runs, C takes over, and B stops. Then the first copy arrives. The record names B again, C loses its lease, and nobody runs the query.

**Found by** a tester that was a model, on real processes.

**Cause.** `LeaseManager` knows a repeat only if its name is the last holder's.

**Right.** A resume by a holder that has since been superseded changes nothing. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RC4`. That script has not yet been seen to show it in its present form.
