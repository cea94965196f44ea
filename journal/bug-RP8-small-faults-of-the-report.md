# RP8. Small faults of the report's page and wording

Status: open

A name filter with no match shows nothing. "$792 more" stands above $1,230 and $2,030. "today" overprints an axis. It says "1 queries over 0 s", and "the quota of cores of *".

**Found by** a tester that was a model.

**Right.** A sentence for no match, figures that add up, and plain wording. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RP8` shows it. It covers only "1 queries".
