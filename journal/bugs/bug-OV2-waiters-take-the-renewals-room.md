# OV2. Waiting queries take the room of batched renewals

Status: fixed

An agent had a heap of 256 MB. One caller kept 11,520 queries waiting, in batches of 40. Its batches of 500 renewals all got 429, and the leases expired. Found by a tester that was a model.

**Cause.** `Room.Kinds.forBody` chooses a room by size alone, so renewals and submits of 4 to 256 KiB share one, and a batch keeps its room until its last operation is answered.

**Fix.** Bodies that are only about leases have a room of their own. See [the design](../lease-path.md). `RequestBodyTest` holds it.
