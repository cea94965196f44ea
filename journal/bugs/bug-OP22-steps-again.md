# Repeating configure's steps deleted founding tickets

Status: fixed

Found by a tester that was a model. The second `copy` removed the tickets that `found` had moved to the hosts, and the cell was never founded.

**Cause.** The documented loop ran `rsync --delete` over the folder that holds them.

**Fix.** Its `copy` now neither carries nor deletes tickets, and its `found` passes over one that has gone. A ticket that stays in the kit would survive the old loop, but could found a lost cell again, so that was rejected.

**Test.** `StepsTest`, which runs the loop of docs/deployment.md itself.

**Rerun.** The case's script has a copy of the old `rsync` line, and so still fails. A copy that reads the line from the manual of the build under test fails on 00a83f6, and holds now.
