# One reader that hung up broke another query's reads

Status: fixed

When paused readers near the end of their range hung up, other queries' reads broke in mid-body, or hung.

**Found by** a tester that was a model.

**Cause.** Vert.x gives a connection back to its pool once an answer has arrived, though it is paused and unread. Stopping that read closed the connection under the next one.

**Fix.** An answer is never paused near its end. See [broken reads](relay-broken-reads.md).

**Test.** `UpstreamBodyTest`. The first case holds.
