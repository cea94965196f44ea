# KN4. Stored statistics of a restricted folder were shown at any site

Status: fixed

A reviewer that was a model found it by reading. It is the rest of [NEW440](bug-NEW440-column-statistics-leak.md) and [NEW520](bug-NEW520-convert-to-delta-leaks.md).

**Cause.** Only the commands that store least and greatest values were refused, and not those that show them.

**Fix.** `DESCRIBE EXTENDED` of a column with such values is refused outside the folder's sites. A Delta log is not read as plain files if a folder under its table is stricter than the log's own. Delta itself was already kept from opening such a log elsewhere.

The log's file is still a copy in an open folder. A relay serves it under that folder's rules, and nothing ties it to a partition outside the table's folder. Delete such a log, or restrict its folder.

**Tests.** `DestinationsTest.aRangeThatIsInTheCatalogAlreadyIsShownOnlyAtItsSites` and `DeltaResidencyTest.theLogOfATableWithARestrictedPartitionIsNotReadAsPlainFiles`.
