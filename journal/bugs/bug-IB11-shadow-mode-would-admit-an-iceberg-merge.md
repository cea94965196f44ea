# IB11. Shadow mode would admit an Iceberg MERGE that enforce refuses

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 3.** It breaks spark-shadow.md's "`would admit`: It could start now", and "`would refuse`: the error that its user would get" (SH2, SH3). Neither case is under "What it cannot tell".

- **Steps and got:** a `MERGE` that changes rows at both sites is refused by `enforce`, and logged as `would admit`. By hand, once: an `UPDATE` of a table with a restricted folder and an open data path runs under `enforce`, and is logged as `would refuse`.
- **Repeats:** 2 of 2 for the MERGE (by hand, and by `shadow_verdicts.py`). With the table at one site, it passes.
- **Cause:** `Rehearsal.cutWrite` always takes the data path, with no old files. It does not use `IcebergWrite.places` or `checkEarlierDeletes`.
- **Cure:** share those two with `IcebergWrite`.
