# RP7. The report still draws empty charts

Status: fixed

For 15 minutes of `calm`, and both examples of docs/import.md, the map of the sites' prices is blank. The CSV example's refusals are dots that the grid lines hide, and `calm`'s idle links are deep red. It is the rest of [W28](bug-W28-report-empty-charts.md).

**Found by** a tester that was a model.

**Cause.** For the map, `heatMap` tests for 0, and `priceScale` for 1e-9.

**Fix.** A map whose highest figure has no colour is a sentence. Prices that are negligible beside the arriving value no longer set the scale, so idle links are not red. A figure that stands alone is a wide dot.

**Test.** `report.test.js`: "draws no map of prices that are next to nothing, and shows a lone figure as a dot".
