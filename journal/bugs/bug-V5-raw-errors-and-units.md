# The page showed raw errors and units

Status: fixed

An unknown ID gave the API's error, a waiting query no reason, a reload lost its place, and a budget read `usd-day 6%`.

**Found by** a tester that was a model.

**Cause.** The page passed on what the API gave.

**Fix.** Each has plain words, and budgets are in dollars. A waiting query's reason is looked up among the first 10,000 that wait.

**Test.** `page.test.js`, in Chromium.
