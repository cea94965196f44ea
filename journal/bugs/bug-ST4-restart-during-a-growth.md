# While a growth waited for its fifth machine, a restarted replica never rejoined

Status: fixed

Found by a tester that was a model, on real processes. The cause, the fix and the tests are those of [RB2](bug-RB2-growth-blocks-restarts.md).
