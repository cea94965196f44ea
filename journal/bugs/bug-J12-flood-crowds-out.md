# J12. Posts that never start crowd out Trino's statements

A flood of posts with bad credentials can still fail the first try of a real statement, if it comes from that user's own address, under the
user's name or under ever new ones. The second try runs. Every try of `START TRANSACTION` can be refused, and so can those of a transaction that the router has not heard of.

Status: open

**Found by.** A reading of the code.

**How it showed.** A steady flood kept the gate's queue full, and real statements were refused after 10 s.

**Cause.** The gateway asks the router before Trino checks credentials, and the queue was first come, first served.

**Fix.** In part, in three steps.

1. A user whose last statement from the same address started goes first, and then the users and addresses with the
   fewest posts in the gate. So a flood from another address, or under one other name, crowds out nobody.
2. A post whose turn does not come is no longer refused at the gateway. It goes on to Trino with no lease, a ticket for a trace token, and a session property that Trino does not know.
   With bad credentials it ends at Trino's door. With good ones it fails before it runs, and Trino's event brings the ticket back. The same statement from the same sender then goes ahead of all others, once.
   So Trino checks the credentials, and the router never sees them. Statements of a transaction are left out, since a failure would abort it.
3. On Trino's event for `START TRANSACTION`, the router reads the new transaction's ID from the query's record. Trino gives that only to a client whose credentials it took, so posts that carry it go first, until one of them does not start.
   The router forgets these IDs when it restarts.

**Test.** `SiteWatchTest.aSteadyFloodDoesNotCrowdOutANewUser` and `aStatementThatAFloodCrowdedOutGoesFirstOnceTrinoHasTakenItsCredentials`. `aFloodDoesNotCrowdOutATransactionThatHasBegun`. `aFloodFromTheSameAddressUnderEverNewNames...` asks that
the first try gets through, and is the expected failure.

**The first case again.** On the real gateway and Trino, 24 threads posted from the user's address, under ever new names and then under the user's own. They followed no answer, which to the router is the same as a bad password.
Before the second step, seven tries of eight were refused. With it, the second try ran each time, and the first had done nothing.
With such a flood under the user's own name after her transaction had begun, four of its six statements were refused before the third step. With it, all six ran, each within 4 s.

**Cost.** An analyst whose statement is turned away reads of an unknown session property, in place of HTTP 400. The flood's posts reach Trino, as they would with no router.

**Why the rest stays.** A first post is the same as the flood's in all that the router sees. It must be admitted before it is sent on, the gateway lets the router answer only once, and what unstarted posts hold must have a bound.
So any order lets first posts through only in proportion to the flood's.

**What else was tried or weighed.** The router could try each post's credentials at Trino first. It would then see every password,
and a Kerberos ticket cannot be used twice. That was not built.
A crowded `START TRANSACTION` cannot be made to fail like other statements, since Trino checks no session property for it. A false transaction header might do it, but the gateway replaces a header only if its case matches, so one could start with no lease.
