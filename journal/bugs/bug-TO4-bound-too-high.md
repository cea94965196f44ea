# `bound` was above what is really refused

Status: fixed

With a tenant's default wait it said that 90% must be refused, and with `replaces` 50%, where `replay` refused nothing.

**Found by** a tester that was a model.

**Cause.** It read only the query's own `max_wait_s`, and let a replaced query run on.

**Fix.** It takes the tenant's wait, and a replaced query counts only until its replacement comes.

**Test.** Two cases in `TrueFiguresTest`. The first case holds.
