# KN43. Stalled relay reads that resume together pass a link's bound

Status: open

Reads through a relay stall one after another, and resume together. Their bursts add up, past the link's bound of 0.2 s.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Each stalled read may leave bytes that are already paced in the sender's socket.

**Mended for stalled readers.** A floor now waits for the receiver's room, as spare does, with enough to keep its rate on a long link. The receiver takes in what is still on its way, into an eighth of its heap that all reads share.
`StalledBurstsTest` reads the kernel's count of the sender's unsent bytes, and failed without that. The cost is that memory. A floor above about 60 Mbit/s also slows once a round trip is 50 ms over the least.

**What is left.** Bytes still wait with the sender if that eighth is used up, or if the network stalls single connections while others work.
To reset those and resume was set aside by argument: a slow reader would lose the bytes on the way at each stall, and so run out of allowance.

**Expected failure.** `WindowTest.readsThatStallOneAfterAnotherLeaveNoMoreThanTheLinksBoundBehind`.
