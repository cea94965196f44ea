# The etcd peer's history could not be read past a full page

Status: fixed

Found by running `bench contested` against the peer, whose audit stopped with `fromKey > toKey`. Tollgate itself was not affected.

**Cause.** A node fills a page by asking for the events that it still lacks, and so in the end for none. If the page ended exactly where a transaction did, `EtcdHistory` made a range that ran backwards.

**Fix.** It returns no events when asked for none.

**Test.** `DecidersIT` asks for none after each event.
