# One reader that hung up broke another query's reads

Status: fixed

When paused readers near the end of their range hung up, other queries' reads broke in mid-body, or hung.

**Found by** a tester that was a model.

**Cause.** Vert.x gives a connection back to its pool once an answer has arrived, though it is paused and unread. Stopping that read closed the connection under the next one.

**Fix.** An answer is never paused near its end. See [broken reads](../relay-broken-reads.md).

**Test.** `UpstreamBodyTest`. The first case's script declares 50 MB for the second query and then reads 67, so its last five reads now get 402, as [they should](bug-R2-more-than-declared.md). With 70 MB declared, and nothing else changed, it holds, and fails on the release. When that was run again, once each, after [SP13](bug-SP13-burst-after-cut.md)'s fix, all 64 reads were whole, against 58 on 00a83f6.
