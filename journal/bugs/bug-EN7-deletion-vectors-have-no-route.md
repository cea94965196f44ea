# EN7. A sharded Delta table with deletion vectors could not be read through a relay

Status: fixed

A tester that was a model found it on real processes. The scan failed with "outside the scan's folders".

**Cause.** Vectors lie in the table's root, and only the folders of data files became inputs.

**Fix.** Each folder of vectors is an input too, placed with its data. If it is at another site, the scan reads through the relay.

To send the vectors inside the tasks lost: Delta's inline form holds only about 50 KB, and the bytes would cross links with no reservation.

**Test.** `DeletionVectorsTest.aVectorInAnotherFolderIsReadAlongThatFoldersRoute`.
