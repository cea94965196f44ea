# NEW122. After a cut, a long link's burst can exceed 0.1 s of the rate

Status: open

A developer that was a model found it while fixing [SP13](bug-SP13-burst-after-cut.md), of which it is the rest. It was seen only on a simulated link.

Where a round trip takes more than 50 ms, a healed link can carry a round trip's worth of a query's rate at once, and half a burst more. That is 0.21 s of the rate at 160 ms, where 0.1 s is promised.
It does not grow with the length of the cut, and the query then sends nothing for a round trip.

**Cause.** A sender learns of a cut no sooner than a round trip after it. All that it sent meanwhile crosses when the link heals.

**Mended in part.** Spare and floors each filled a window of their own, up to 0.4 s of a link at 160 ms. Spare now has only what the floors' windows leave of the link's 0.2 s. Five cases of `OutgoingLinkTest` failed without that.
So the link's bound is passed only by floors alone: above 150 ms, when they take more than 0.2 / (round trip + 0.05) of the link. The cost is spare on long links: an idle one of 300 ms is filled to two thirds.

**Why it stays.** A window of one burst would end it. But a flow carries at most one window in each round trip, so at 160 ms a fast one would never get more than 62% of the rate that it
reserved, cut or no cut, and its query would outlast its declared time. No window gives both.

**Other ways,** weighed by argument and not tried. Pacing at the receiver comes after the link, and a receive window small enough to hold the bytes back limits the rate as ours would.
The sender's own pacing cannot reach bytes that it has written. The kernel's `SO_MAX_PACING_RATE` can, but it is for one socket, where a flow has many, and Java 17 lacks it.
The most hopeful is to reset a stalled connection, which drops what it holds, and have the next relay resume the read. A read must outlast a cut, so that needs a change to the relays' protocol.

**Expected failure.** `WindowTest.noMoreThanABurstFollowsACutOfALongLink`. `onALongLinkItIsWhatTheLinkHoldsAndHalfABurst` holds the present bound.
