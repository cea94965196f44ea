# W16. Spark hung, or was refused, on a draining site's data

Status: fixed

Found by a tester that was a model, on real processes. With iad draining, a scan of its 100 MB asked for 0.317 Gbit/s of a 0.1 Gbit/s link. A first stage was refused, and a later one asked again for ever.

**Cause.** `Estimates` expected the scan to run at iad, so its planned time had none for a transfer. The rejection was one to retry, since the site may open again.

**Fix.** The estimate prefers a site that takes work. The extension keeps the topology for a minute, so it reads it again after each rejection, and plans the stage anew if a site has closed or opened.
A step that may run only at the draining site still waits for it, or is refused.

**Test.** `DrainedSite`, in `testing/spark/run leases`.
