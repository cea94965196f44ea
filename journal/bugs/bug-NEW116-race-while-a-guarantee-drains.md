# NEW116. Cells that raced while one guarantee drained could take another's cores

Status: fixed

It is the rest of [AD3](bug-AD3-guarantee-given-away.md), found by a model's reading of that fix. The site was not overbooked.

A tenant's guarantee is lowered below what it runs. Until that had drained, cells that admitted at the same moment could each take what was left of the shared pool. A tenant whose guarantee had not changed was then refused its own cores.
Making a site's first guarantee, or removing one, did the same.

**Cause.** Only the planner knew of the overdraft, by gossip. The owner lent each pool up to its whole new size.

**Fix.** The owner keeps the overdraft back from the pools that bear it, and neither books nor lends it (`Overdraft`, `Lender.withholdOverdraft`). It counts all that is lent as taken, so no race can pass it.
A query that replaces an old one only moves cores into the pools, and may have that much more. A booking that the overdraft leaves no room for fails at once, or it would hide guaranteed cores until it timed out.
No record changes. A borrower's gossip has one more optional field, since room that it holds for a waiting query is lent without its site.

**Test.** `LateNewsTest.cellsThatRaceWhileAGuaranteeDrainsGiveAwayNoOther`, and `OverdraftTest`, whose 12 races all fail without the fix.

**Run again.** Five races of three cells on real processes. Before, all three were admitted and the guaranteed tenant was refused, each time. Now it was admitted each time. In four races one cell had the 20 cores, and in one none did.
Such a race for the last room often has no winner while idle loans are out: 129 of 200 in the simulation, against 132 of 200 at a site with no overdraft. Those refusals can be retried.

**Weighed.** A check in the ledger needs a new record, and protects nothing more: a new leader works the overdraft out from the ledger, and a deposed one commits nothing.
Telling borrowers of it as use of the pool would refuse the old query's own replacement.

**A planted bug was replaced.** Leases that lose their claims on the pools now count as an overdraft, so that bug no longer takes a guarantee, and `TenantPromisesKept` had nothing to catch in 2,000 seeds. It is now shown shared cores that are counted against a guarantee, with the same seeds and checker.
