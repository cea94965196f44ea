/*
 * The loans of one resource, as ledger.Accounts checks them and admission's Lender, Borrower and LoanCounters drive
 * them. Each step is one thing that a cell or the network can do, and any step may come next.
 *
 * Safety:   all reservations together never exceed the capacity in force.
 * Recovery: from every state, once faults end and queries finish, a recall brings the whole resource back, and any
 *           borrower can then borrow all of it.
 *
 * Defining one of the BUG_ names below breaks the protocol in one place.
 */

#ifndef BORROWERS
#define BORROWERS 2
#endif
#ifndef CAPACITY
#define CAPACITY 2
#endif
#ifndef MOST_LENT /* Counters only grow, so the search stops granting here. */
#define MOST_LENT 3
#endif
#ifndef UNCOMMITTED /* How many entries a leader may have ahead of its log. */
#define UNCOMMITTED 2
#endif

mtype = { Admit, Lent, Returned, Lower };

/* One side's copy of a loan's counters: as committed, and as its leader plans ahead. */
typedef Copy { byte lent, returned, lentAhead, returnedAhead };

Copy atOwner[BORROWERS], atBorrower[BORROWERS];
chan ownerLog = [UNCOMMITTED] of { mtype, byte, byte };
chan borrowerLog[BORROWERS] = [UNCOMMITTED] of { mtype, byte };
byte ownReserved, reserved[BORROWERS];
byte target = CAPACITY, inForce = CAPACITY;

/*
 * The highest value that has been put in news. The network may deliver it or any lower one, at any time, any number of
 * times or never, which covers loss, repetition, reordering and deposed leaders.
 */
byte toldLent[BORROWERS], toldReturned[BORROWERS];

/* Borrower 0 may be stopped for good. Its holders run on until their leases are out. */
bool stopped, fenced;

hidden byte i, entryBorrower, entryTotal, party;
hidden mtype entryKind;

#if BORROWERS == 1
#define SUM(term) (term(0))
#else
#define SUM(term) (term(0) + term(1))
#endif
#define OUT(b) (atOwner[b].lent - atOwner[b].returned)
#define OUT_AHEAD(b) (atOwner[b].lentAhead - atOwner[b].returnedAhead)
#define RESERVED(b) reserved[b]
#define OWNER_SPARE (target - SUM(OUT) - ownReserved)
#define OWNER_SPARE_AHEAD (target - SUM(OUT_AHEAD) - ownReserved)
#define SPARE(b) (atBorrower[b].lent - atBorrower[b].returned - reserved[b])
#define IDLE_AHEAD(b) (atBorrower[b].lentAhead - atBorrower[b].returnedAhead - reserved[b])
#define RUNS(b) (b != 0 || !stopped)
#define IS_FENCED(b) (b == 0 && fenced)
#define MAX(x, y) ((x) > (y) -> (x) : (y))

#ifdef BUG_RECLAIM_AT_ONCE
#define RECLAIMABLE fenced
#else
#define RECLAIMABLE (fenced && reserved[0] == 0)
#endif

#ifdef BUG_NO_CHECK_ON_APPLY
#define RETURN_FITS(more, b) true
#else
#define RETURN_FITS(more, b) ((more) <= SPARE(b))
#endif

#include "cells.pml"
#include "recovery.pml"

#define STEP(guard, action) :: d_step { guard -> action; assert(ownReserved + SUM(RESERVED) <= inForce) }

#define HEARING(b, total) \
    STEP(RUNS(b) && nfull(borrowerLog[b]) && total <= toldLent[b], hearLent(b, total)) \
    STEP(!IS_FENCED(b) && nfull(ownerLog) && total <= toldReturned[b], hearReturned(b, total))

#define DEALINGS(b) \
    STEP(nfull(ownerLog) && OWNER_SPARE_AHEAD > 0 && atOwner[b].lentAhead < MOST_LENT, grant(b, 1)) \
    STEP(RUNS(b) && nfull(borrowerLog[b]) && IDLE_AHEAD(b) > 0, giveBack(b, 1)) \
    STEP(RUNS(b) && nfull(borrowerLog[b]) && IDLE_AHEAD(b) > 0, borrowerLog[b] ! Admit(1)) \
    STEP(RUNS(b) && nempty(borrowerLog[b]), commitAtBorrower(b)) \
    STEP(RUNS(b), crashBorrower(b)) \
    STEP(reserved[b] > 0, reserved[b]--) \
    HEARING(b, 1) HEARING(b, 2) HEARING(b, 3) HEARING(b, 4)

active proctype cluster() {
    do
    DEALINGS(0)
#if BORROWERS > 1
    DEALINGS(1)
#endif
    STEP(nfull(ownerLog) && OWNER_SPARE_AHEAD > 0, ownerLog ! Admit(0, 1))
    STEP(nfull(ownerLog) && target == CAPACITY, ownerLog ! Lower(0, CAPACITY - 1))
    STEP(nempty(ownerLog), commitAtOwner())
    STEP(true, crashOwner())
    STEP(ownReserved > 0, ownReserved--; enforceIfDrained())
    STEP(!stopped, crashBorrower(0); stopped = true)
    STEP(stopped, fenced = true)
    STEP(nfull(ownerLog) && RECLAIMABLE, reclaim())
    :: d_step { recover() }; break
    od
}
