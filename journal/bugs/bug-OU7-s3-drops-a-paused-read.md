# OU7. S3 drops a paused read

Status: open

**Found by** a model, which read the code of 0.6.0 against what its libraries and stores document.

**Rank 3. Suspected:** it rests on users' reports, and Amazon states no limit that I found.

- **The code.** `Bucket.ObjectBody` keeps one GET for a whole range, and reads it at the query's rate, which may be 0. A failure breaks the read (`Pump.java:157`). Relays resume only those breaks that `Closures` explain.
- **Outside.** S3 closes responses that are read slowly (aws-sdk-js issue 2576, aws-sdk-java-v2 issue 5541). The SDK's `ResponseInputStream` says to read promptly.
- **Consequence.** Slowing a query breaks its reads of buckets. The reader must resume, and bytes that were on their way can be billed again or get 402.
- **Cure.** On `UNREACHABLE`, let `ObjectBody` open the rest of its range again, at the same version.
