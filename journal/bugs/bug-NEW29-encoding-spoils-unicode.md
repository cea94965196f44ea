# `import --encoding` spoiled Unicode files

Status: fixed

With a log in windows-1252 and a teams file in UTF-8, zoë silently got the wrong tenant.

**Found by** a tester that was a model.

**Cause.** One option served every file.

**Fix.** A file with a byte order mark, or with sound UTF-8 beyond ASCII in its first 64 KiB, is read as Unicode.

**What failed.** Looking ahead through a `BufferedInputStream` broke pipes, since it asks the file for its position.

**Test.** `TraceImportTest.theEncodingOfOneFileDoesNotSpoilAnother`. The first case holds.
