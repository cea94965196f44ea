# The page showed old figures as current

Status: fixed

Across a cut, lapsed loans and partial figures looked current, stranded room had no time of return, and an incident kept its first size.

**Found by** a tester that was a model.

**Cause.** The view did not say how old or partial a figure was.

**Fix.** Such figures are marked, the owner says when room returns, and an incident has its first and latest message. [Figures that show their doubt](../figures.md) has the options.

**Test.** `page.test.js` in Chromium, `CapacityViewTest` and `ActivityTest`.
