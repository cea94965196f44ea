# NEW523. A file that the driver's own copy has lost is skipped under ignoreMissingFiles

Status: not a bug

A tester that was a model found it. A folder is kept at fra and sin, and fra's copy loses a file after the driver there has listed it. With `ignoreMissingFiles`,
a scan at fra leaves the file out, as plain Spark does, and one at sin fails. The manual could be read as promising a failure for both.

The user asked for the file to be skipped, and only one copy is read, so no versions are mixed. The manual now says that the promise is for another site's copy.
