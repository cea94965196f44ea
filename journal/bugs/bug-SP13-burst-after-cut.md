# A relay sent a burst of megabytes after a cut

Status: fixed

A tester that was a model found it on 00a83f6. Eight reads shared 200 KB/s, and their link was cut for 20 s. When it healed, they ran 4.5 to 5.0 MB ahead of their rate, where 64 KiB is promised.

**Cause.** A sender paced its writes into the socket's buffers, which filled during the cut and emptied at the link's speed. A stalled reader, or a frozen relay, fills the same buffers.

**Fix.** The receiver tells how many bytes have come, in the body of its request (`Receipts`). A flow may be only a window ahead of its receipts, over all its reads (`Window`).
The window is one burst, but [more on a long link](bug-NEW122-burst-on-a-long-link.md). Bytes that were held up count against the rate from when they crossed, so no second burst follows them.
A read with nothing on its way may always send one byte, whose receipt shows that the link works. So a stalled read or a dead connection holds up no other.

**Protocol.** A request promises receipts in a header. A relay of the last release ignores them, and gets its bytes as before, so a link is held to its burst once both its ends are upgraded. The workers use the same code.

**Test.** `BurstsTest.littleIsSentIntoACut` was the expected failure, and is unchanged. `aDeadConnectionHoldsUpNoOtherRead` and `WindowTest`, on a simulated link, cover the rest.
Without the one byte, both failed. Without the count of held bytes, three cases of `WindowTest` did.

**Rerun.** The tester's script holds: 57,916 bytes ahead. Real relays also carried 4 MB/s over two emulated links with round trips of 80 ms, and the first was cut for 5 s. Each row is one run.

| relays | share of the rate reached | ahead after the cut |
| --- | --- | --- |
| all of the last release | 0.98 | 6.4 s of the rate |
| only the middle one new, or only the two ends | 0.97, 0.98 | not run |
| all new | 0.98 | 0.08 s |

**Cost.** A receipt of 13 bytes, before TLS, goes against the data for each chunk. A flow sends only one burst until its first receipt. It falls below its rate while a round trip takes
about 50 ms more than the least that it has seen. A cut of the way back alone now stops a read on the emulated WAN too, as it does over TCP.

**Set aside,** by argument. A small send buffer bounds one connection and not their sum, and slows long links. With a plain sum of unconfirmed bytes, one stalled reader would take the whole window.
Credit for the receiver's free memory would need a long link's worth of heap for each read.
