# Tests that became weaker, and leads not followed

Testers that were models read the fixes and their tests. All of this comes from reading, and none has been reproduced.

## Checks to make strict again

- `SiteWatchTest`'s flood allows the documented 74 cores after 16 s, and allowed 10. Its test of a new cluster no longer checks that unseen posts are renewed.
- Python's `reservation.down` is checked only against a scripted node.
- `ReplicationTest.aSilentLeaderIsReplacedWithoutWaitingForRatisToLook` requires that an election begins, and no longer that it is won.

## Leads

- `Seal.begin` seals any folder that has a log and no seal, such as a plain copy from before the upgrade. Such a folder has no `founding.json` either, so RA6 may remain at its first start.
- Emptying `scratch/` on two stopped replicas may unseal both. A backup of a drill's clone may act as NEW38's does.
- In a cell of five, a new replica that is down during another's downgrade may never count it again.
- If a topology's version is used again just after a restore, an idle agent may keep the lost one.
- `saveAsTable` may set a restricted table aside in its open parent folder.
- Stopping an earlier holder before it hears of a `resume` may cancel its successor's query.
