/* What the owner and a borrower do. Leaders propose from their plans, and only a commit checks and changes the books. */

inline enforceIfDrained() {
#ifdef BUG_LOWER_AT_ONCE
    inForce = target
#else
    inForce = (OWNER_SPARE >= 0 -> target : inForce)
#endif
}

inline planFromBooks(copy) {
    copy.lentAhead = copy.lent;
    copy.returnedAhead = copy.returned
}

/* LoanCounters.reconcile: the plan falls back when an entry was refused, or the books have overtaken it. */
inline reconcile(copy, refused) {
    if
#ifndef BUG_KEEP_REFUSED_PLAN
    :: refused || copy.lent > copy.lentAhead || copy.returned > copy.returnedAhead -> planFromBooks(copy)
#endif
    :: else
    fi
}

inline grant(b, amount) {
    atOwner[b].lentAhead = atOwner[b].lentAhead + amount;
    ownerLog ! Lent(b, atOwner[b].lentAhead)
#ifdef BUG_TELL_UNCOMMITTED_LENT
    ; toldLent[b] = MAX(toldLent[b], atOwner[b].lentAhead)
#endif
}

inline giveBack(b, amount) {
    atBorrower[b].returnedAhead = atBorrower[b].returnedAhead + amount;
    borrowerLog[b] ! Returned(atBorrower[b].returnedAhead)
#ifdef BUG_TELL_UNCOMMITTED_RETURNED
    ; toldReturned[b] = MAX(toldReturned[b], atBorrower[b].returnedAhead)
#endif
}

inline hearLent(b, total) {
    if
#ifdef BUG_SEND_DIFFERENCES /* A message means "one more", so a repeat counts again. */
    :: atBorrower[b].lentAhead < MOST_LENT ->
        atBorrower[b].lentAhead++;
#else
    :: total > atBorrower[b].lentAhead ->
        atBorrower[b].lentAhead = total;
#endif
        borrowerLog[b] ! Lent(atBorrower[b].lentAhead)
    :: else
    fi
}

inline hearReturned(b, total) {
    if
    :: total > atOwner[b].returnedAhead ->
        atOwner[b].returnedAhead = total;
        ownerLog ! Returned(b, atOwner[b].returnedAhead)
    :: else
    fi
}

inline reclaim() {
    hearReturned(0, atOwner[0].lentAhead)
}

inline commitAtOwner() {
    ownerLog ? entryKind(entryBorrower, entryTotal);
    if
    :: entryKind == Admit -> ownReserved = ownReserved + (entryTotal <= OWNER_SPARE -> entryTotal : 0)
    :: entryKind == Lower -> target = entryTotal
    :: entryKind == Lent ->
        if
        :: entryTotal > atOwner[entryBorrower].lent &&
                entryTotal - atOwner[entryBorrower].lent <= OWNER_SPARE && !IS_FENCED(entryBorrower) ->
            atOwner[entryBorrower].lent = entryTotal
        :: else
        fi;
        reconcile(atOwner[entryBorrower], entryTotal > atOwner[entryBorrower].lent);
        toldLent[entryBorrower] = MAX(toldLent[entryBorrower], atOwner[entryBorrower].lent)
    :: entryKind == Returned ->
        if
        :: entryTotal > atOwner[entryBorrower].returned && entryTotal <= atOwner[entryBorrower].lent &&
                (!IS_FENCED(entryBorrower) || RECLAIMABLE) ->
            atOwner[entryBorrower].returned = entryTotal
        :: else
        fi;
        reconcile(atOwner[entryBorrower], entryTotal > atOwner[entryBorrower].returned)
    fi;
    enforceIfDrained()
}

inline commitAtBorrower(b) {
    borrowerLog[b] ? entryKind(entryTotal);
    if
    :: entryKind == Admit -> reserved[b] = reserved[b] + (entryTotal <= SPARE(b) -> entryTotal : 0)
    :: entryKind == Lent ->
        atBorrower[b].lent = MAX(atBorrower[b].lent, entryTotal);
        reconcile(atBorrower[b], false)
    :: entryKind == Returned ->
        if
        :: entryTotal > atBorrower[b].returned && RETURN_FITS(entryTotal - atBorrower[b].returned, b) ->
            atBorrower[b].returned = entryTotal
        :: else
        fi;
        reconcile(atBorrower[b], entryTotal > atBorrower[b].returned);
        toldReturned[b] = MAX(toldReturned[b], atBorrower[b].returned)
    fi
}

/* Entries that outlive a leader are commits that came before this step. The rest are lost, and so are its plans. */
inline crashOwner() {
    do
    :: nempty(ownerLog) -> ownerLog ? _, _, _
    :: empty(ownerLog) -> break
    od;
    for (i : 0 .. BORROWERS - 1) {
        planFromBooks(atOwner[i])
    }
    skip
}

inline crashBorrower(b) {
    do
    :: nempty(borrowerLog[b]) -> borrowerLog[b] ? _, _
    :: empty(borrowerLog[b]) -> break
    od;
    planFromBooks(atBorrower[b])
}
