# IB10. A short Avro file in a copy of an Iceberg table gives a wrong count

Status: fixed

A model tester found it. With a delete file cut short in the driver's copy, a count gave 76,097 for 49,969. With a short data file, it gave 49,658 for 100,000.

**Cause.** Avro's reader takes an early end for the last row. Nothing compared the driver's own copy with the manifest's length, nor any copy of a delete file. Manifests and their lists are Avro files too, and a short one left files out of the scan.

**Fix.** `WholeFiles` compares each data file, delete file and manifest with its recorded length, wherever a folder has copies. An Avro stream also fails if it ends early, as when `cp` overwrites it during the read.
No length is recorded for a manifest list, so its files are counted against the snapshot's summary.

**Lost,** by argument. Comparing the list's length with the primary's would pass a short list that the catalog had cached before the copy was repaired.

**Cost.** In folders with copies, one look at the length of each manifest for each scan, and of each file for each split.

**Test.** `IcebergTest.aCopyThatIsCutShortIsNeverRead`.
