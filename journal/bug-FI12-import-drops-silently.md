# FI12. `import` leaves out three things that it was given, with no notice

Status: open

With no `site` or `--result-site`, `output_gb` becomes 0. `--teams` does nothing if the users' column is called `tenant`. A CSV catalog's column `permitted_sites` is ignored, so its tables have no residency.

**Found by** a tester that was a model, on real processes.

**Cause.** `QueryMaker` drops the first two, and `CatalogFile` the third.

**Right.** A notice for each, as a log's unused columns get. No fix was tried.

**Expected failure.** `testing/bugs/run --scripts FI12` shows it.
