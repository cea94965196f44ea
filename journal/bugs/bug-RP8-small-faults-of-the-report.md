# RP8. Small faults of the report's page and wording

Status: fixed

A name filter with no match shows nothing. "$792 more" stands above $1,230 and $2,030. "today" overprints an axis. It says "1 queries over 0 s", and "the quota of cores of *".

**Found by** a tester that was a model.

**Fix.** A filter with no match gets a sentence. Bills are given to the dollar, and not to three digits. A label by the axis starts at its point. Counts of one are singular, and `*` is "the unlisted tenants".

**Test.** `report.test.js`: "has plain words for one query, unlisted tenants and a filter that finds nothing", and "keeps the label of a point with no bill clear of the axis".
