# NEW2365. A lost site's hung mount hung statements that did not read it

Status: fixed

A tester that was a model found it on real processes. [NEW2046](bug-NEW2046-symbolic-link-frees-rows.md)'s fix had caused it.

**Cause.** Each write resolved every folder's real path, and each scan every restricted one's, with no time limit.

**Fix.** `Root` asks on another thread, and uses the last answer after 5 s. A path that leads into the hung mount still waits for it.
A file with several names is refused while a restricted folder cannot be searched.

**Cost.** The first statement of an outage waits 5 s, on the driver and on each executor that writes. `addArtifact` lists the restricted folders, and so still waits for them.

**Test.** `RootTest`.
