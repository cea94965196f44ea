# KN24. On starved cores, a sound cell of five can elect no leader for a minute

Status: open

In [the crash-point tests](crash-points.md) with five replicas on starved cores, 3 of 29 cells elected no leader within a minute, two of them before any crash. Six more did so in [a whole CI run](quick-ci.md).

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Not known. Load is assumed.

**Right.** A sound cell elects a leader, however slow its polls. No fix was tried.

**No expected failure.** It shows only by chance, on an overloaded machine, and was not tried again.
