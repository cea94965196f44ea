# FI12. `import` leaves out three things that it was given, with no notice

Status: fixed

With no `site` or `--result-site`, `output_gb` becomes 0. `--teams` does nothing if the users' column is called `tenant`. A CSV catalog's column `permitted_sites` is ignored, so its tables have no residency.

**Found by** a tester that was a model, on real processes.

**Cause.** `QueryMaker` drops the first two, and `CatalogFile` the third.

**Fix.** `import` counts the results and the teams that it leaves out, and names a catalog's unread columns. `permitted_sites` is refused, as other misnamed columns of residency were.

**Test.** `UnusedInputTest`.
