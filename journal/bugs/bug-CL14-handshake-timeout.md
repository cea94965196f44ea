# CL14. A TLS timeout was taken for a bad certificate

Status: fixed

**Found by.** A tester that was a model.

**How it showed.** With its one node paused, `submit --patience 60` gave up after 10 s, and blamed the CA file.

**Cause.** Any `SSLException` within another counted as distrust.

**Fix.** Only a fault of the certificate, or a peer that speaks no TLS, does.

**Test.** `RetryTest.aHandshakeThatTimesOutIsRetriedAndABadCertificateIsNot`. `HttpTransportTest` shows that real distrust is
still known.

**The first case again.** Its script holds on real processes: it is admitted after 36 s.
