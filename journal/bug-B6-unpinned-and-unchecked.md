# Tools were not pinned, tests skipped, and links were not checked

Status: open

CI does not upgrade a running cluster of the last release, so only `testing/upgrade/check`, run by hand, would show a broken rolling upgrade.

**Found by** a reading of the code.

**Done.** ruff and mypy are pinned, and ruff covers all Python. A test that lacks nginx or etcd fails in CI. `testing/docs/check` checks every link, and two planted ones. `StoredClustersIT` opens the folders of both earlier releases.

**Left.** The rolling upgrade needs a build of the last release and several minutes of a quiet machine.

**Expected failure.** `testing/bugs/upgrade_in_ci.py`.
