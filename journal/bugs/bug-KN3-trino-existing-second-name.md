# KN3. An existing second name for a restricted Trino table is read anywhere

Status: fixed

**Found by.** A reviewer, which is a model, reading what [W12](bug-W12-trino-second-names.md) left.

**How it shows.** An administrator or another engine makes an open table over a restricted table's files. A select from it at a forbidden site returns the rows.

**Cause.** The rules know tables by name. Trino shows an access control no table's location, and gives it no way to ask a connector.

**What was tried.** An access control may add a row filter. On Trino 476, we gave every open Hive table the filter `"$path" NOT LIKE 'local:///hr/%'`. Without it the second name returned the restricted row, and with it none.
But a view and `"t$partitions"` failed with "Column '$path' cannot be resolved", and an `INSERT` into an ordinary table with "Index 2 out of bounds". An access control cannot tell a view from a table, or an insert's filter from a read's.
It would also need the restricted locations, which nobody states.

**What else was weighed.** The router could list every table's location with `SHOW CREATE TABLE`, and refuse to serve while two overlap. That shows neither partitions' locations nor the files in an Iceberg manifest, and needs the router's user to own every table.
Selecting `"$path"` shows them all, but scans every table, and is out of date as soon as another engine writes. Only the storage can be sure: give each site's cluster no credentials for files that it may not read.

**Fix.** The plugin no longer assumes that a name has files of its own. A table that is allowed at a site where some other table is not is denied everywhere, until the operator lists it in `residency.own_storage`.
That holds across metastores, since two of them can point at one bucket. An entry in the catalog does not count, because `import` writes those from a log, and nobody has looked at their locations.
Denying it only at the forbidden sites was not enough: at an allowed one, it could be copied or renamed to a listed name.
A listed prefix covers future tables, so under it even an administrator may choose no location, and may call no procedure whose arguments are hidden.

**Cost.** Operators must list their open tables, and `trino-rules` and the router refuse to start until there is a list. The rules' format is now 3, so the plugin must be replaced.
[NEW2380](bug-NEW2380-no-start-without-own-storage.md) has since eased the denial and the refusal.
The list is the operator's word, as `metastores` is. A false entry still leaks, and so does a prefix under which another engine makes tables.

**Test.** `AccessChecksTest.aQueryIsHeldToTheRules`, in the rows for "is a second name" and "lists that very name". On real servers, `TrinoResidencyTrial.aSecondNameThatAnAdministratorMadeIsNotReadElsewhere`
and `aSecondNameThatIsOlderThanTheRulesIsNotRead`.
