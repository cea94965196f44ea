# NEW520. A conversion to Delta put a restricted folder's values in its log

Status: fixed

A tester that was a model found it. `CONVERT TO DELTA` reads each file's footer with no scan, so no residency attaches, and writes the least and greatest values to the log.
If only a partition is restricted, any site reads that log. If the whole table is, the conversion commits and is then refused, and the catalog still says Parquet.

**Fix.** A table with any restricted folder is not converted, by SQL or by `convertToDelta`. A log that is already written keeps its values.

**Test.** `DeltaResidencyTest.aTableWithARestrictedFolderIsNotConverted`.
