# NEW5200. Spark's checks of hidden and read-only folders miss other ways in

Status: open

It is the rest of [MA7](bug-MA7-folders-checked-only-at-the-start.md), by a model's reading. A program's own code at a forbidden site can still read a restricted file:

- Between the file's coming into reach and the next check: up to 2 s, or a minute in a store.
- By a second mount or a link, or by a store's right to open a file without the right to list its folder.

It can change one of several copies in the same ways.

**Cause.** The check looks at the folder's own paths, from time to time. Only the host or the store sees each read.

**To try.** Confine each process to a list of paths, as Linux's Landlock does. That would not cover a store's rights.

**Test.** `ForbiddenFoldersTest.aForbiddenFileThatCanBeOpenedIsFoundThoughItsFolderCannotBeListed`.
