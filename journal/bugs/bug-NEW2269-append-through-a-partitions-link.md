# NEW2269. An append wrote restricted rows through a partition's symbolic link

Status: fixed

A tester that was a model found it on real processes. The link led into an open folder, where another site read the rows.

**Cause.** Only a table's root and the catalog's partitions were resolved.

**Fix.** Each write, Delta's too, is also checked against where each linked partition leads.

**Cost.** The driver lists a table's partition folders before a write. One such link refuses every write to the table's root, even of other partitions.

**Test.** `ResidencyTest.aPartitionThatIsASymbolicLinkHasTheRulesOfWhereItLeads`.
