# J12. Posts that never start crowd out Trino's statements

A flood of posts with bad credentials could fail the first try of a real statement, if it comes from that user's own address, under the
user's name or under ever new ones. The second try runs. Every try of `START TRANSACTION` can be refused, and so can those of a transaction that the router has not heard of.

Status: fixed

**Found by.** A reading of the code.

**How it showed.** A steady flood kept the gate's queue full, and real statements were refused after 10 s.

**Cause.** The gateway asks the router before Trino checks credentials, and the queue was first come, first served.

**Fix.** In four steps.

1. A user whose last statement from the same address started goes first, and then the users and addresses with the
   fewest posts in the gate. So a flood from another address, or under one other name, crowds out nobody.
2. A post whose turn does not come is no longer refused at the gateway. It goes on to Trino with no lease, a ticket for a trace token, and a session property that Trino does not know.
   With bad credentials it ends at Trino's door. With good ones it fails before it runs, and Trino's event brings the ticket back. The same statement from the same sender then goes ahead of all others, once.
   So Trino checks the credentials, and the router never sees them. Statements of a transaction are left out, since a failure would abort it.
3. On Trino's event for `START TRANSACTION`, the router reads the new transaction's ID from the query's record. Trino gives that only to a client whose credentials it took, so posts that carry it go first, until one of them does not start.
   The router forgets these IDs when it restarts.
4. The router [has Trino check each post's credentials](bug-KN46-unstarted-statement-billed.md) first, so bad posts never reach the gate.
   The first draft ran the checks in order of arrival, so a flood that outran them would have held up every address. They now take turns in the gate's order.

**Test.** `SiteWatchTest.aSteadyFloodDoesNotCrowdOutANewUser` and `aStatementThatAFloodCrowdedOutGoesFirstOnceTrinoHasTakenItsCredentials`. `aFloodDoesNotCrowdOutATransactionThatHasBegun`.
For the fourth step, `aFloodOfBadPasswordsFromTheSameAddressDoesNotCrowdOutANewUser` and `SignInsTest.aFloodThatOutrunsTrinosChecksDoesNotHoldUpAnotherAddress`.

**The first case again.** On the real gateway and Trino, 24 threads posted from the user's address, under ever new names and then under the user's own. They followed no answer, which to the router is the same as a bad password.
Before the second step, seven tries of eight were refused. With it, the second try ran each time, and the first had done nothing.
With such a flood under the user's own name after her transaction had begun, four of its six statements were refused before the third step. With it, all six ran, each within 4 s.
After the fourth, 24 threads posted wrong passwords over HTTPS, under the user's name and ever new ones. Each first try ran, and so did `START TRANSACTION`.

**Cost.** An analyst whose statement is turned away reads of an unknown session property, in place of HTTP 400. The flood's posts reach Trino, as they would with no router.

**What is left** is [NEW3260](bug-NEW3260-flood-outruns-trinos-checks.md).
