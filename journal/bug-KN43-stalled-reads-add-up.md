# KN43. Stalled relay reads that resume together pass a link's bound

Status: open

Reads through a relay stall one after another, and resume together. Their bursts add up, past the link's bound of 0.2 s.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Each stalled read may leave bytes that are already paced in the sender's socket.

**Right.** The bound holds. Floors could wait for the receiver's room, as spare does, but that would slow a large floor on a long link. It was not tried.

**Expected failure.** `WindowTest.readsThatStallOneAfterAnotherLeaveNoMoreThanTheLinksBoundBehind`.
