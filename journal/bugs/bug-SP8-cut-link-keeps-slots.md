# One cut link made a healthy relay refuse every read

Status: fixed

Readers that gave up on a cut link kept their slots, until the relay gave 429 to every query, even for a local file.

**Found by** a tester that was a model.

**Cause.** A slot was freed only when the relay before answered, and that request was never given up.

**Fix.** A slot lasts as long as its reader, and the request upstream is closed when the reader leaves.

**Test.** `CutLinkTest`. The first case holds.
