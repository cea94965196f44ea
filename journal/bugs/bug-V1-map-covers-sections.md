# The page's map covered its other sections

Status: fixed

In a window over 1,000 px wide, the map lay over the last day, the tenants and the queries.

**Found by** a tester that was a model.

**Cause.** It was sticky for the whole page.

**Fix.** It stays within its own part of the page.

**Test.** `page.test.js` asks Chromium what is on top in every section, at several widths.
