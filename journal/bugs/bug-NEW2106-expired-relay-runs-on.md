# NEW2106. A relay or worker whose certificate has expired neither says so nor exits

Status: fixed

Found by a tester that was a model, on real processes.

**Cause.** Only `Node` watches the certificate's date.

**Fix.** The watch is now in `Tls`, and every kind of node ends by it, with the same message.

**Test.** `ExpiryTest`.
