# NEW521. A command opened a Delta log outside its allowed sites

Status: open

A tester that was a model found it. With a driver at fra, `DESCRIBE HISTORY` of a table allowed only at sin showed the values in its predicates.
`DriverReads` checked the names in a query, and a command names its table with other nodes.
