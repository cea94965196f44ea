# NEW2273. The driver opened restricted ORC files through a linked partition, to infer their schema

Status: fixed

A tester that was a model saw it once, on real processes.

**Cause.** Only the table's root was resolved.

**Fix.** Its linked partitions are too, for every format.

**Test.** `ResidencyTest.noSchemaIsInferredThroughALinkedPartition`.
