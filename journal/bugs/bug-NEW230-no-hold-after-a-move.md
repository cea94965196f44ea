# NEW230. After a move, no room was held for a large waiter

Status: fixed

One query held 50 of a site's 100 cores, and another waited for 80. The site moved to another cell. A later query of 40 cores and a tenth of the value was admitted, and the large one was refused.

**Found by** a tester that was a model, on real processes. It was the lead of [NEW87](bug-NEW87-line-forgets-a-moved-site.md).

**Cause.** A move gives a resource a new index, and `RunningQueries` looked for ends under that alone. It saw none, so the room seemed to fall free too late for a hold.

**Fix.** Forecasts count a claim on a closed index under the open one too. Nothing that is stored or sent changes.

**Test.** `WaitersTest.roomIsHeldForALargeWaiterAtASiteThatHasMoved`, whose six cases fail without the fix.
Its first draft sent the small query 10 s after the large one, before the first plan that may hold room, at 12 s. It now does so after 24 s, as the tester's script does.

**Run again.** The tester's script holds on real processes.
