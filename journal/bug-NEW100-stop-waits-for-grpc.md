# NEW100. A replica that stops itself can hang as it closes

Status: open

Seen once, in `FoundingTest.aBackupOfAnotherClusterThatWasFoundedAlikeIsRefused`, on a machine at a load above 100. A replica that had refused its folder was still closing after 11 minutes.

**What the threads showed.** `Engine.close` was in Ratis's `GrpcServicesImpl.closeImpl`, which waits for gRPC's server with no limit. Why that server did not end is not known. It was not seen in a separate process.

**Not tried.** A limit on that wait. It has no expected failure yet, as nothing is known that brings it about.
