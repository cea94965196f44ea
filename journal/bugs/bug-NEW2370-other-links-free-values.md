# NEW2370. Links to single files freed a Delta log's values, or opened restricted ORC files

Status: fixed

A tester that was a model found it on real processes. A `cp -al` copy of a log could be read as text, and the driver inferred a schema through a link to a file.

**Cause.** A log was recognized only through symbolic links. Inference followed only links that are named like partitions.

**Fix.** A file with several names is looked for in the log of each table above a restricted folder. Inference has the rules of every link under its path.

**Cost.** Where a folder is restricted, the driver walks a local CSV, JSON, XML, ORC or Avro table before Spark infers its schema.

**Test.** `DeltaResidencyTest.aHardLinkFreesNoLoggedValues` and `ResidencyTest.noSchemaIsInferredThroughALinkedFile`.
