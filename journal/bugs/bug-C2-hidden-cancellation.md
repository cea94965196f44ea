# C2. `run` and the clients hid a cancellation

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** A job with `lease_s` 600 was cancelled, and ended before its next renewal. `run` exited with 0, and neither
client told.

**Cause.** Nothing looked at the answer to `complete`.

**Fix.** If that answer is not `completed`, or the promise had run out, Java completes `lost()` before `complete` or `close`
returns, Python raises `LeaseLost`, and `run` exits with 75.

**Test.** `HolderTest`, `test_leases.py`, and the case 'it is cancelled and ends before it renews' of `test_holders_life.py`.

**The first case again.** By its steps on real processes, in the tests above, which fail on the last release and pass now.
