# IB2. A change to an Iceberg table writes into an imported table's directory

Status: fixed

A model tester found it. After `add_files`, a `DELETE` and a compaction of the Iceberg table took the Parquet table from 1,000 rows to 2,496.

**Cause.** `NewFiles` took the directory of any old file for the table's own.

**Fix.** It writes beside a file only under a path that is or was the table's data path, which `DataPaths` reads from the metadata log. Other rows go to the data path if that has the same site and rules as strict, or else to `_iceberg-TABLE_UUID` at the top of their folder.
If the imported table is the whole folder, the statement is refused, and the error says to set `write.data.path`.

**Lost,** by argument. A hidden directory inside the imported table's would be deleted with that table, which is the usual last step of a migration. A file's name does not show which table wrote it.

**Cost.** A change outside the present data path's folder reads earlier versions of `metadata.json`, each once for each driver. A data path that the log no longer names counts as another table's, and the log keeps 100 versions by default.

**Tests.** `SpreadWriteTest.anImportedTablesDirectoryGetsNoFile`, and the tests beside it.
