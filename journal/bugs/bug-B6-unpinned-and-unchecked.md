# Tools were not pinned, tests skipped, and upgrades and links were not checked

Status: fixed

CI did not upgrade a running cluster or check links, its Python tools floated, and two tests skipped in silence.

**Found by** a reading of the code.

**Fix.** ruff and mypy are pinned, and ruff covers all Python. A test that lacks nginx or etcd fails in CI. `testing/docs/check` checks every link, and two planted ones.
`StoredClustersIT` opens the folders of both earlier releases. `.ci/run` calls `testing/upgrade/check`, which builds the last release from the history.
In a copy without that history it says that it has checked nothing.

**The check itself was wrong twice.** Its load lasted a fixed 240 s, which a slow upgrade outlasted. And it required a tenant of the trace to reach a budget of $5, which
depends on what is admitted in that time: one run failed at $4.18. The load now lasts as long as the upgrade. A tenant of its own spends an eighth of a dollar after each node,
in each cell by turns, and then goes on until both cells refuse it. It must have spent the budget to within one bill, and no more. The trace's tenant must still stay within its budget.
