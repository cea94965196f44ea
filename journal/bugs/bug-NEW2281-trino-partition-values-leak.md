# NEW2281. A Trino join sends a restricted table's partition values to a forbidden site

Status: fixed

A restricted Hive table is partitioned by e-mail address, and is joined on that with an open table in PostgreSQL at a forbidden site. Dynamic filtering is off, and the database still logs `WHERE "email" IN (...)` with every address.

**Found by** a tester that was a model, on real servers.

**Cause.** It is the rest of [HO1](bug-HO1-trino-join-leaks-keys.md), whose fix looked only at filters that are made while a query runs. The planner also takes a table's partitions for a predicate, or for constants, and carries those across a join.

**Fix.** `predicate_pushdown_use_table_properties` and `optimize_metadata_queries` are treated like `enable_dynamic_filtering`. The router sets all three to false, and the rules deny such a join otherwise.
In Trino 476's planner, we listed each use of a table's properties. Only `EffectivePredicateExtractor` and `MetadataQueryOptimizer` put their values into a plan's expressions, and these two properties turn them off.

**Cost.** Joins on partition columns prune less, at sites that may read a restricted table. Analysts must be allowed to set the two properties.

**Test.** `AccessChecksTest.dynamicFiltersTakeNoValueOutsideItsAllowedSites`, and `TrinoResidencyTrial.aRestrictedTablesPartitionsDoNotFilterAnOpenTablesScan`.
