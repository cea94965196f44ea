# NEW511: A relay honoured `If-Range` with a date

Status: fixed

Found by a tester that was a model. A file was rewritten within the second of its `Last-Modified`. A client that resumed with `If-Range: DATE` got the new file's tail after the old one's head.

**Cause.** `FileVersion.range` took an equal date for the same version. A date has whole seconds, and a relay cannot know that the file changed only once in that second.

**Fix.** Only the ETag satisfies `If-Range`. With a date the relay sends the whole file, as RFC 9110 says for a weak validator. That row of `ChangingFilesTest` now expects 200.
