# NEW3160. Bytes that a relay sends again are on no bill

Status: fixed

**Found by** a model, while it built [claims](../claimed-allowances.md). A query read its file, and then asked for it again from the second byte. The relay took that for a resumed read, and sent up to one allowance again for nothing.
Faults added as much to each link, and a reader that kept leaving could use a whole margin that no budget had paid for.

**Cause.** Only a sender knows what its link has carried, and only the reader's relay knew what had been paid.

**Fix.** [Each request tells its senders what is paid](../claimed-allowances.md#bytes-that-are-sent-again), and a sender says what is lacking. The reader's relay claims just that, and asks again.

**Tests.** `AllowanceAfterFaultsTest.bytesThatAreSentTwiceFitWhatWasBilled`, `PaidBytesTest`, `RelayMoneyIT`, `AllowanceClaimsTest`.

## What cannot be cured

A sender that loses its count starts again from the bytes that were delivered. So bytes that had crossed its link and never arrived are forgotten, and what was paid for them can be used once more.
That takes a restart of that relay, or 20,000 other queries' reads there while this one has none open. Delivered bytes are never forgotten.

After a crash nobody knows how many were on their way. One could only bill a guess, or have each chunk wait for a durable write. We chose to bill no byte that may not have been sent.
Since [MA21](bug-MA21-relayed-bytes-pass-unbilled.md), each such read counts with one window.
