# NEW2107. A failed write can truncate the file of an `--out` option

Status: open

Found by a model, by reading, while it looked for more of [ST1](bug-ST1-full-disk-empties-the-term.md)'s kind.

**Cause.** `Documents.write` writes in place.

No fix was tried, and it has no expected failure yet.
