# NEW5273. With TLS, a Java client's slow queries hold all its connections

Status: fixed

**Found** by reading the client during [a trace of a leader's loss](../a-leaders-loss.md#2-slow-queries-held-all-of-a-clients-connections), which has the cause, the fix and what else was tried.

**Cost.** A busy process keeps up to 256 connections to a node, where it kept about 66.

**Tests.** `BatchingTest.queriesThatTakeSecondsDoNotKeepTheOthersFromLeaving` and the two after it. They replace a test of the old rule's formula.
