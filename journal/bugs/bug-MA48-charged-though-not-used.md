# MA48. Core-hours are sometimes charged though they were not used

Status: open

Found by a model's reading of the manual and the code.

**Fixed.** From level 6, a plan that was paid while the day was in doubt is refunded: its tab follows its bill to the day that is proven (`ProvenDaysTest.aPlanThatWasPaidInDoubtIsRefunded`). A plan that ends on a later day has nothing to refund, since the day that paid it is over.

**Left.** An ended query has no tab, so its last note of spare goes to its tenant's present budgets, even to one that is newer than the query. The cure is to remember every ended query on spare for three minutes. It was not tried, since that adds work to each release.

**Test.** `PaidPromisesTest.theLastNoteOfAQueryThatIsOlderThanTheBudgetIsNotChargedToIt`, marked `@KnownBug`.
