# GR8. A DELETE on an Iceberg table at several sites moves its rows, or is refused

Status: open

A merge-on-read table had delete files at one site, and its `write.data.path` then moved to another. A `DELETE` was refused. Found by a tester that was a model.

**Cause.** A write makes all its files at the table's present data path, wherever the rows that it changes are kept.

**Why it is open.** No cure has been tried. A write should keep its rows where they are, or be refused before it starts. The project has no expected failure for it yet.
