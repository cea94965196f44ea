# Waits ignored their result, and tests had no time limit

Status: fixed

A test could pass though what it waited for never came, or hang the build.

**Found by** a reading of the code.

**Cause.** `Poll.until` returned a boolean that callers dropped.

**Fix.** `Poll.await` throws, and the linter refuses a dropped result of `Poll.until`. Every test has a limit of 15 minutes, and dumps its threads there.
