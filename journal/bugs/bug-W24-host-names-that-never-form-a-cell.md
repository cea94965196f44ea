# W24. `configure` took host names on which no cell forms

Status: fixed

A tester that was a model found it. The names were `n1.example.test.` and `n1.10g`.

**Cause.** The JDK drops a final dot before it compares a name with a certificate. Its URIs have no host if the last of several labels begins with a digit, and gRPC needs one.

**Fix.** `configure` takes only names that suit both, and so also refuses empty labels and hyphens at their ends.

**Test.** `HostsTest`.
