# The report called value queries

Status: fixed

"0.07% of queries" was a share of value. Of queries it was 0.7%.

**Found by** a tester that was a model.

**Cause.** The summary had only the share of value.

**Fix.** Both are given where they differ, each by its name.

**Test.** `report.test.js`, in Chromium.
