# NEW2051. A running Spark application kept trusting only the old authority

Status: fixed

A tester that was a model found it on real processes. After the authority was replaced, statements failed at a relay's next restart.

**Cause.** The extension kept the first contents of `caFile` for the life of its process.

**Fix.** It reads the file for each request, as it does the token's, and keeps one socket factory for each content.

**Test.** `CredentialsTest`.
