# Tests that became weaker, and leads not followed

Testers that were models read the fixes and their tests. All of this comes from reading, and none has been reproduced.

## Checks to make strict again

- `Dates.agree`: one batch with a wrong date turns off the budget checks of `TenantPromisesKept` and `ReleasedOnce`, so they cannot catch D5's return.
- `NeverOverbooked.rooms` and the audit's `CellHistory.book` keep the largest size of a whole line of replacements for ever. Going from 40 cores to 10 and back is excused from a lowered limit.
- The audit's `placementFaults` accepts the previous prices of links for any number of later versions.
- `ReleasedOnce` allows a replaced lease's room until it would have ended, even after its holder has heard.
- `SiteWatchTest`'s flood allows the documented 74 cores after 16 s, and allowed 10. Its test of a new cluster no longer checks that unseen posts are renewed.
- Python's `reservation.down` is checked only against a scripted node.
- `ReplicationTest.aSilentLeaderIsReplacedWithoutWaitingForRatisToLook` requires that an election begins, and no longer that it is won.

## Leads

- `Seal.begin` seals any folder that has a log and no seal, such as a plain copy from before the upgrade. Such a folder has no `founding.json` either, so RA6 may remain at its first start.
- Emptying `scratch/` on two stopped replicas may unseal both. A backup of a drill's clone may act as NEW38's does.
- In a cell of five, a new replica that is down during another's downgrade may never count it again.
- If a topology's version is used again just after a restore, an idle agent may keep the lost one.
- An unheard replacement with a very long `duration_s` may keep its bill's credit while the old holder still moves the data.
- While a moved site's former owner is down and not fenced, a shrink is planned as new work.
- After a wrong date, `Spending.movedTo` may count a bill against the next day too.
- `saveAsTable` may set a restricted table aside in its open parent folder.
- Stopping an earlier holder before it hears of a `resume` may cancel its successor's query.
