# The page's tenants disagreed with `topology show`

Status: fixed

It showed "610 of 300" where 250 counted, and no row for a listed tenant with no queries.

**Found by** a tester that was a model.

**Cause.** It set a tenant's running queries beside its limit, which counts only later admissions.

**Fix.** A limit stands beside what counts against it, and every listed tenant has a row.

**Test.** `page.test.js` compares the page with `topology show` on a real cluster.
