# `import` mixed the rows and cells of unquoted exports

Status: fixed

In `sacct`'s output, a job named `load|eu` gave the tenant `eu`. A name that began with a quote and a later one that ended with one made six jobs into one.
`"lake"."orders"` between tabs, and a job that never started, stopped the import.

**Found by** a tester that was a model.

**Cause.** RFC 4180's quoting was applied to every file, though Slurm and database shells quote nothing. Empty last cells were dropped before a row's width was checked.

**Fix.** A file has one `Dialect`, settled before any row is used, and a file that the two dialects would cut differently is refused with its line. Widths count every cell that was written.
A row of the wrong width teaches nothing about decimal marks or dates.

| option for the dialect | result |
| --- | --- |
| By the separator alone: tabs and bars are never quoted | Spreadsheets do quote between tabs, so their files would be misread. |
| The reading that gives every row the header's width | Six joined jobs have the right width too, and one stray separator elsewhere would make that reading win. |
| Always require `--quotes` | Breaks every command that works today, though few files are in doubt. |
| **Refuse only where the readings cut in different places** | Chosen. It costs one more pass over the file, which `--quotes` saves. |

**What no reader can tell.** An unquoted value that holds a line break and a whole row's separators is byte for byte two rows. A file with commas or semicolons is taken for RFC 4180,
so two cells of one line that begin and end with a quote are one cell, unless `--quotes text` is given.

**Test.** `DialectsTest`, which writes seeded hostile cells with each separator, quoted and not.
