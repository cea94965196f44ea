# NEW2106. A relay or worker whose certificate has expired neither says so nor exits

Status: open

Found by a tester that was a model, on real processes.

**Cause.** Only `Node` watches the certificate's date.

No fix was tried, and it has no expected failure yet.
