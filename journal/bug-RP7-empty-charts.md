# RP7. The report still draws empty charts

Status: open

For 15 minutes of `calm`, and both examples of docs/import.md, the map of the sites' prices is blank. The CSV example's refusals are dots that the grid lines hide, and `calm`'s idle links are deep red. It is the rest of [W28](bug-W28-report-empty-charts.md).

**Found by** a tester that was a model.

**Cause.** For the map, `heatMap` tests for 0, and `priceScale` for 1e-9.

**Right.** A sentence, or visible marks. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts RP7` shows it. It covers only the map.
