/* The faults end here: no leader crashes, all news arrives, and every query finishes. */

inline commitAll() {
    do
    :: nempty(ownerLog) -> commitAtOwner()
    :: empty(ownerLog) -> break
    od;
    for (i : 0 .. BORROWERS - 1) {
        do
        :: nempty(borrowerLog[i]) -> commitAtBorrower(i)
        :: empty(borrowerLog[i]) -> break
        od;
        skip
    }
    skip
}

/* The routine news of both sides, with an allowance of nothing. */
inline recall(b) {
#ifndef BUG_NEVER_RESEND
    hearLent(b, toldLent[b]);
    commitAll();
#endif
    if
    :: IDLE_AHEAD(b) > 0 -> giveBack(b, IDLE_AHEAD(b)); commitAll()
    :: else
    fi;
    hearReturned(b, toldReturned[b]);
    commitAll()
}

inline recover() {
    commitAll();
    ownReserved = 0;
    enforceIfDrained();
    fenced = stopped;
    for (party : 0 .. BORROWERS - 1) {
        reserved[party] = 0;
        if
        :: RUNS(party) -> recall(party)
        :: else -> reclaim(); commitAll()
        fi
    }
    assert(inForce == target && OWNER_SPARE == target && OWNER_SPARE_AHEAD == target);
    party = BORROWERS - 1;
    if
    :: RUNS(party) ->
        grant(party, target);
        commitAll();
        hearLent(party, toldLent[party]);
        commitAll();
        assert(SPARE(party) == target && IDLE_AHEAD(party) == target)
    :: else
    fi
}
