# `usage` takes two prices for one site

Status: fixed

`--core-price a=1,a=2` billed at the last price, and `a=1d` was read as 1. Found by a tester that was a model.

**Cause.** The option was a map of Java's own numbers, which may have a suffix.

**Fix.** A repeated site, and anything but a plain number, is refused before the cells are asked.

**Test.** `ChargebackTest.aSiteHasOnePriceAndItIsAPlainNumber`.
