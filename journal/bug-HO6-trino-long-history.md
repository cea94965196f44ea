# HO6. After many long statements, the Trino router shuts out a healthy cluster

Status: open

Statements of 900,000 characters run until Trino's list of ended queries takes over 5 s. Then one statement is posted and never followed. From then on, every statement that needs that cluster gets HTTP 400. Trino keeps its history for 15 minutes.

**Found by** a tester that was a model, on real processes.

**Cause.** `SiteWatch` asks for the whole history, with every statement's text, within 5 s. A failure marks the cluster unreachable, and each later sweep then asks for the whole history again.

**Right.** The statements run. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts HO6`. That script has not yet been seen to show it in its present form.
