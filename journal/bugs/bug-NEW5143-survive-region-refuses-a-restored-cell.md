# With `--survive region`, `configure --join` refuses a restored cell, and its advice fails too

Status: open

Rank 2: a wrong refusal in the middle of a restore, after the fence. Such a cell is lost only with two regions, and then so are the others. So nearly every restore of such a cluster in three regions meets it.

Found by a tester that was a model, on real processes.

**The promise.** The runbook's two commands restore a cell. "Every cell is lost. Add `--all-cells-lost` for the first" (restore.md).

**Steps.**

1. Sites in three regions, two cells, an archive, and `--survive region`. Lose every replica.
2. `cell restore CELL --all-cells-lost --accept-data-loss --out heir.json` succeeds.
3. `configure --join heir.json`, with hosts listed in all three regions, says: "--survive: is region, which needs sites in three regions, and there are only [eu, us]. Add a region, or use --survive site."
4. With `--survive site` added, it says the same.

By reading only, there is a way out that no page gives: run `configure --survive site` without `--join`, and then join. Spreading the cells again afterwards can take several rounds, since only two replicas move at a time.

**Cause.** `ReplicaSites.joining` spreads the new cell with a `SitePicker` that leaves out every site of a fenced cell, and `--all-cells-lost` has fenced them all. `Kit.write` calls `Deployment.joining` before it takes up the command's options, so the stored `survive` wins.

For the same reason, by reading, `--join` with `--replica-sites` or a new `--survive region` counts the new cell's replicas as moving, though they hold nothing, and refuses to move most of them.

**A cure to try.** Place a joining cell after the options are taken up, with no limit on moves. Count a fenced cell's site as usable if it has hosts and its cell awaits a restore. Otherwise spread as far as is possible, and say so.

**Script.** `testing/bugs/scripts/join_after_lost_regions.py`. The control leaves out `--survive region`.

It showed in 2 of 2 runs, and the control held.
