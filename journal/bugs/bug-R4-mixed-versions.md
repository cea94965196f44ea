# A relay served a mix of old and new bytes

Status: fixed

A file that was rewritten during a read came as one whole 200, and stale `If-Range`, `If-Match` and `If-Unmodified-Since` were ignored.

**Found by** a tester that was a model.

**Cause.** A relay had no notion of a file's version, and passed only `Range` from hop to hop.

**Fix.** `FileVersion` gives an ETag and answers the conditions of RFC 9110. The file is compared with its first version after each chunk, by change time and inode too, and the connection breaks if it differs.

**Test.** `ChangingFilesTest`. By its steps: the release gave a whole mixed file, 200 and 206. Now the read breaks, and the conditions get 412 and the whole file.
