# A stream over HTTP/1.0 never ended, and unparsable requests had no details

Status: fixed

Found by a tester that was a model. An NDJSON batch with keep-alive stayed open, and 414, 431 and a bad length had empty bodies.

**Cause.** HTTP/1.0 has no chunks, and those refusals were the library's own.

**Fix.** The node closes the connection after such a stream, and gives problem details.

**Test.** `WireTest.aStreamEndsOverHttp10AndWhatCannotBeParsedGetsDetails`. Its case was run again on real processes, and holds.

Sending the results in one piece was tried first. It held back quick results behind nginx, which speaks HTTP/1.0 by default.
