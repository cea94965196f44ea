# KN4. Stored statistics of a restricted folder were shown at any site

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [NEW440](bug-NEW440-column-statistics-leak.md) and [NEW520](bug-NEW520-convert-to-delta-leaks.md).

**Cause.** Only the commands that store least and greatest values were refused, and not those that show them.

**Fix.** `DESCRIBE EXTENDED` of a column with such values is refused outside the folder's sites. A Delta log is not read as plain files if a folder under its table is stricter than the log's own. Delta itself was already kept from opening such a log elsewhere.

The relay's part is [NEW2260](bug-NEW2260-relay-serves-a-delta-log.md). Nothing ties a log to a partition outside its table's folder: like any copy of rows, it has the rules of the place where it lies.

**Tests.** `DestinationsTest.aRangeThatIsInTheCatalogAlreadyIsShownOnlyAtItsSites` and `DeltaResidencyTest.theLogOfATableWithARestrictedPartitionIsNotReadAsPlainFiles`.
