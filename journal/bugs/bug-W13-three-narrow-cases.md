# W13. Three fixes each left a wrong result with no test

Status: fixed

## A Delta log in one of several copies

The rest of [NEW206](bug-NEW206-new-delta-table-abroad.md). Two ways still wrote a log into a folder that another site keeps. Both are now refused before anything is written.

- `CREATE TABLE` with no `USING`, where Delta is the default source. `Destinations` read only the named provider, and now falls back on the default, as Delta does.
- `DeltaTable.convertToDelta`, the one call of Delta's API that runs its command with no plan. It has Spark analyze the table's name before it writes, and the folder is checked there.
  To wrap Delta's `LogStore` would be too late, since the log's folder is made before the commit.

**Test.** `DeltaTest`, with Delta itself.

## Lost scratch files

The rest of [NEW220](bug-NEW220-live-cache-taken-for-an-orphan.md). A statement that waited a week between two stages failed, if another application had swept its folder at another site meanwhile.

A work whose output the relay no longer finds now runs again, at most twice. To touch the folders there every hour would need an executor at each site all week, and would not help against any other cleaner.

**Test.** `LostScratch`, in `testing/spark/run leases`, deletes a statement's rows at sin before they are fetched.

## A raised guarantee

See [NEW212](bug-NEW212-new-cell-knows-no-raises.md).
