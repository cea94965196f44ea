# NEW521. A command opened a Delta log outside its allowed sites

Status: fixed

A tester that was a model found it. With a driver at fra, `DESCRIBE HISTORY` of a table allowed only at sin showed the values in its predicates.
`DriverReads` checked the names in a query, and a command names its table with other nodes.

**Fix.** `NamedTables` finds the table in each kind of node that names one, whichever command holds it: a name, a path, or the argument of `table_changes`. `DROP TABLE` opens no log, and still runs.
A call that makes no plan, such as `DeltaLog.forTable`, is code that opens files by itself.

**Test.** `DeltaResidencyTest.noNameOpensALogOutsideItsSites`.
