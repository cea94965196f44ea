# B10. The clients' tests needed a quick machine

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With two CI runs side by side, `RetryTest.aRefusalIsNotRetried` failed, since nothing was thrown. (The ports
that were in use in the same runs are B2.)

**Cause.** The client leaves a node that has not answered a health check in 0.5 s. The tests ran it in real time against fake
nodes in the same cold JVM, so on a slow machine it rightly went on to the second node, whose script admits everything.
`LeaseTest`, `BatchingTest`, the Python tests and `ClientCommandsIT` likewise rested on leases of 1 to 4 s.

**Fix.** The Java client takes its thread and clock from a `Loop`, and its connections from a `Transport`. Its tests run both in
virtual time, on the test's own thread, with no socket. `HttpTransportTest` covers the real sockets, without the dispatcher and so
without its timeouts. The Python client reads the time only through `_clock`, and its tests of retries and leases run in virtual
time too. Tests against real nodes take long leases, and wait for conditions.

**Test.** The same tests, with the same assertions or stricter ones. Those that must see a real lease run out or be renewed (four
in `ClientCommandsIT`, four cases of `test_holders_life.py` and one in `test_run.py`) still use a real clock, with leases of 20 or
30 s. They would fail only if a process stood still for over 10 s.

**The first case again.** The Java client's 64 tests passed ten runs of ten at a load average of 100 to 127 on 32 cores. The 26
Python tests that need no cluster passed ten runs of ten at about 110. The whole Python suite, with the real cluster, passed four
runs of four, two of them at over 200. The case's two whole CI runs side by side were not repeated.

**What else was tried or weighed.** Longer timeouts in the tests would only have moved the limit. A virtual clock over real
sockets cannot tell when the network is quiet.
