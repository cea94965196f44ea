# Reading what users write

## The problem

Four faults came from reading YAML through Jackson's YAML module: `servers: 010` was 8, `{<<: *big, name: ams}` was a
"Duplicate field", a catalog over 3 MB was refused, and one value of 15 MB held an event loop for minutes. Looking for
their kind found a fifth, in JSON too: the text `1d` was taken for the number 1, as Java reads it.

## Options

| option | result |
| --- | --- |
| Pin SnakeYAML 2.5 and lift its size limit | Would cure the merge and the size, but not octal numbers or the long word, whose scan is quadratic. Not built. |
| Compose SnakeYAML's node graph, and bind that | Every node keeps two marks. By estimate, gigabytes for the 1,000,000 tables that are allowed. Not built. |
| **Turn its events into JSON text** | Chosen. 1,000,000 tables are read with a 1 GB heap, and one binder gives the errors for both forms. |

A plain value that JSON would spell otherwise becomes text, and the field's type decides: `name: 010` stays `010`, and
`gbps: 010` is ten. `0x10` was 16 and is now an error. The long word is stopped by a reader that sees how far the scanner
has looked past what it has taken. A limit on lines would have refused minified documents.

## Logs

A CSV of 2.4 million rows ran out of a 1 GB heap, since every cell was held to learn the file's decimal mark, and every
query to be sorted. The file is now read twice, and rows are sorted on disk twice: by ID to find repeats, and by time.
That took 46 s on a busy machine. A set of IDs in memory would have saved one sort, and failed at ten times the size.

A pushed-down Trino query lost its table's residency by falling to the catalog's `*`. So did `"pg"."crm"."people"` in a
CSV, and `people$files`. Those now find their entry, and any table that still falls to `*` is named.

Property tests and a reading of the code found three times that were misread: `24:00` as that day's start, ten-digit
epochs past 2262, and words between a date and its clock. About 200 spreadsheet-style variants of the sample files gave
no silent misreading.

## Shards and days

A shard is a catalog entry of its own, with the table's name, and not a list inside the entry. That reads the same in
CSV and YAML, and gives each shard its own residency. The catalog has no default for how far back a query reads: a guess
would send a query to a copy that lacks its data.

`inputs[].days` is packed behind a tag after a query's last field, where the first release stops reading. An old replica
therefore stores the query without it, and a retry would later look like another query. So a record without `days`
matches the same query with them. Stripping the field until the feature level rose would have made a request's meaning
depend on when it was sent.
