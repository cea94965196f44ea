# Unsplittable inputs were placed far above the least bill

Status: fixed

Three unsplittable inputs on an idle estate were billed $16.20, where $0.20 would do.

**Found by** a tester that was a model.

**Cause.** `SiteSearch` gave up after two choices that did not improve, and counted those that overflow, which are the ones that look cheapest.

**Fix.** A choice that overflows no longer counts. With up to eight whole tasks the search goes on until no choice can save a twentieth, or its steps are spent.

**Cost.** More planning time for queries of several unsplittable inputs, within the same bound of about 10 ms.

**Test.** `WholeInputsTest` compares 2,000 seeded queries with brute force. The first case holds: its 1,000 queries cost $2,464 against a least of $2,463, where they cost $4,668.
