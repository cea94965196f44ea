# FI6. `what-if --copy` counted on a copy whose feed was wider than its link

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** A copy that needed 18.5 Gbit/s of a link of 10 ended all refusals, with no notice.

**Cause.** What was left of the link was cut to 0.

**Fix.** `what-if` and `advise` refuse a catalog whose feeds a link cannot carry, and name the link.

**Test.** `TrueFiguresTest.aCopyThatItsLinkCannotKeepCurrentIsRefused`.
