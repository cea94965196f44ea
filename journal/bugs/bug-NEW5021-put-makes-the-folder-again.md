# NEW5021. A put made a folder archive again that had just gone away

Status: fixed

Found by a new test, which moves the folder away while a leader uploads. In 3 of 10 runs it could not move the folder back.

**Cause.** A put checked that the folder exists, and later created every missing parent of its object, the folder too. The store then looked empty, and not unreachable. The leader's own check kept it from counting the upload.

**Fix.** A put creates only folders below the root.

**Test.** `FolderStoreTest.aFolderThatGoesAwayDuringAPutIsNotMadeAgain`.
