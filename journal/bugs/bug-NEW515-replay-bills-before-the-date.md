# NEW515: A replay's first bill counted in the wrong day

Status: fixed

Found by `TrueFiguresTest` in CI, before any release. Two queries five minutes apart were both admitted, though the day's budget covered one.

**Cause.** A replay warms its cells up in 1970, and set the clocks to the trace's date as the first query arrived. Since [days end only by a logged proof](../budget-days.md), a leader takes its date from its sites,
and had not heard them yet. It billed the first query to 1970, and then began a new day.

**Fix.** When a trace begins at a later date, the cells run at that date for a minute before its first query.
