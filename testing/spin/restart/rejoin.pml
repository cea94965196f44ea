/*
 * The restart rule's second way to a floor, for five replicas of which one may never answer: ask the leader where its
 * log ends, and then find a later entry of that term at three others that are still in it.
 *
 * As restart.pml, but a leader may write a second entry at any time. Term t has the entries 2t-1 and 2t, kept as bits.
 * A starting replica takes either way. Only the first CANDIDATES stand, and only those in the mask LOSERS lose a disk.
 * Each other name below selects a variant. The file `runs` says what each one is.
 */
#define N 5
#define MAJORITY 3
#ifndef HOLDERS
#define HOLDERS MAJORITY
#endif
#define BIT(i) (1 << (i))
#define UP_TO(e) ((2 << (e)) - 1)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define LAST(l) ((l) >= 64 -> 6 : ((l) >= 32 -> 5 : ((l) >= 16 -> 4 : ((l) >= 8 -> 3 : ((l) >= 4 -> 2 : ((l) >= 2 -> 1 : 0))))))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FIRST(t) (2 * (t) - 1)
#define SECOND(t) (2 * (t))
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* On disk. */
byte term[N], log[N];
bool voted[N];

/* In memory. `backers` are a candidate's voters, and then the holders of a leader's first entry. */
byte role[N], backers[N], secondBackers[N], floorTerm[N], floorLast[N];
byte unasked[N], target[N], holders[N];

/* What really happened. */
byte damaged, losses, restarts, leaderLog[TERMS + 1], committed[TERMS + 1];

#define SURVEYED(i) (unasked[i] == 0)
#define CAUGHT_UP(i) (SURVEYED(i) && floorLast[i] == 0)
#define OTHERS(i) (UP_TO(N - 1) & ~BIT(i))
#define TERM_OF(e) (((e) + 1) / 2)

#ifdef OLD_ENTRY
#define NEXT_ENTRY(l) LAST(log[l])
#else
#define NEXT_ENTRY(l) (LAST(log[l]) + 1)
#endif

#ifdef ASK_ANYONE
#define LEADS(l) (term[l] > 0 && TERM_OF(LAST(log[l])) == term[l])
#else
#define LEADS(l) (role[l] == LEADER)
#endif

hidden byte a, b;

/* Every leader began with all that an earlier term committed. */
inline checkLeaders() {
    for (a : 1 .. TERMS) {
        for (b : a + 1 .. TERMS) {
            assert(leaderLog[b] == 0 || (committed[a] & ~leaderLog[b]) == 0)
        }
    }
}

inline resign(i) {
    role[i] = FOLLOWER;
    backers[i] = 0;
    secondBackers[i] = 0
}

inline hearTerm(i, t) {
    if
    :: t > term[i] ->
        term[i] = t;
        voted[i] = false;
        resign(i);
        floorTerm[i] = (SURVEYED(i) && floorTerm[i] < term[i] -> 0 : floorTerm[i])
    :: else
    fi
}

inline noteProgress(i) {
    if
    :: SURVEYED(i) && LAST(log[i]) >= floorLast[i] -> floorLast[i] = 0; damaged = damaged & ~BIT(i)
    :: else
    fi
}

inline vote(i, c) {
    hearTerm(i, term[c]);
    voted[i] = true;
    backers[c] = backers[c] | BIT(i);
    if
    :: COUNT(backers[c]) >= MAJORITY ->
        assert(leaderLog[term[c]] == 0);
        role[c] = LEADER;
        backers[c] = BIT(c);
        log[c] = log[c] | BIT(FIRST(term[c]));
        leaderLog[term[c]] = log[c];
        checkLeaders()
    :: else
    fi
}

/* Takes the leader's entries up to e. With e = 0 it is a heartbeat. */
inline follow(i, l, e) {
    hearTerm(i, term[l]);
    resign(i);
    if
    :: (log[i] & UP_TO(e)) != (log[l] & UP_TO(e)) -> log[i] = log[l] & UP_TO(e)
    :: else
    fi;
    noteProgress(i);
    backers[l] = backers[l] | (e >= FIRST(term[l]) -> BIT(i) : 0);
    secondBackers[l] = secondBackers[l] | (e == SECOND(term[l]) -> BIT(i) : 0);
    committed[term[l]] = committed[term[l]] |
        (COUNT(backers[l]) >= MAJORITY -> log[l] & UP_TO(FIRST(term[l])) : 0) |
        (COUNT(secondBackers[l]) >= MAJORITY -> log[l] : 0);
    checkLeaders()
}

inline learn(i) {
    unasked[i] = 0;
    target[i] = 0;
    holders[i] = 0;
    hearTerm(i, floorTerm[i]);
    noteProgress(i)
}

inline beginSurvey(i) {
    floorTerm[i] = term[i];
    floorLast[i] = 0;
    unasked[i] = OTHERS(i)
}

inline start(i) {
    resign(i);
    target[i] = 0;
    holders[i] = 0;
    beginSurvey(i);
    for (a : 0 .. N - 1) {
        if
        :: unasked[a] & BIT(i) -> beginSurvey(a)
        :: else
        fi
    }
}

inline pick(x, low, high) {
    x = low;
    do
    :: x < high -> x++
    :: break
    od
}

active [N] proctype Replica() {
    byte other, e;
end:
    do
    :: d_step {
        CAUGHT_UP(_pid) && term[_pid] < TERMS && _pid < CANDIDATES ->
        resign(_pid);
        term[_pid]++;
        voted[_pid] = true;
        role[_pid] = CANDIDATE;
        backers[_pid] = BIT(_pid)
    }
    :: d_step {
        role[_pid] == LEADER && secondBackers[_pid] == 0 && term[_pid] <= LAST_TERM_WITH_TWO ->
        log[_pid] = log[_pid] | BIT(SECOND(term[_pid]));
        secondBackers[_pid] = BIT(_pid)
    }
    :: d_step { restarts < RESTARTS -> restarts++; start(_pid); skip }
    :: atomic {
        /* The disk is emptied, or goes back to a beginning of its log. */
        (LOSERS & BIT(_pid)) && losses < LOSSES && term[_pid] > 0 && COUNT(damaged | BIT(_pid)) < MAJORITY ->
#ifndef EMPTY_ONLY
        pick(e, 0, LAST(log[_pid]));
#endif
        d_step {
            losses++;
            damaged = damaged | BIT(_pid);
            log[_pid] = log[_pid] & UP_TO(e);
            term[_pid] = TERM_OF(LAST(log[_pid]));
            voted[_pid] = false;
            start(_pid);
            e = 0
        }
    }
    :: d_step {
        /* The first way: hear everyone. */
        !SURVEYED(_pid) && target[_pid] == 0 ->
        for (other : 0 .. N - 1) {
            if
            :: unasked[_pid] & BIT(other) -> break
            :: else
            fi
        };
        floorTerm[_pid] = MAX(floorTerm[_pid], term[other]);
        floorLast[_pid] = MAX(floorLast[_pid], LAST(log[other]));
        unasked[_pid] = unasked[_pid] & ~BIT(other);
        if
        :: SURVEYED(_pid) -> learn(_pid)
        :: else
        fi;
        other = 0
    }
    :: atomic {
        /* The second way. */
        unasked[_pid] == OTHERS(_pid) ->
        pick(other, 0, N - 1);
        if
        :: d_step {
            other != _pid && target[_pid] == 0 && LEADS(other) && NEXT_ENTRY(other) <= SECOND(term[other]) ->
            target[_pid] = NEXT_ENTRY(other)
        }
        :: d_step {
            other != _pid && target[_pid] > 0 && term[other] == TERM_OF(target[_pid]) &&
                LAST(log[other]) >= target[_pid] ->
            holders[_pid] = holders[_pid] | BIT(other);
            if
            :: COUNT(holders[_pid]) >= HOLDERS ->
                floorTerm[_pid] = MAX(term[_pid], term[other]);
                floorLast[_pid] = target[_pid];
                learn(_pid)
            :: else
            fi
        }
        :: else
        fi;
        other = 0
    }
    :: atomic {
        SURVEYED(_pid) ->
        pick(other, 0, CANDIDATES - 1);
        if
        :: d_step {
            other != _pid && role[other] == CANDIDATE && term[other] > floorTerm[_pid] &&
                (term[other] > term[_pid] || (term[other] == term[_pid] && !voted[_pid])) &&
                LAST(log[other]) >= MAX(LAST(log[_pid]), floorLast[_pid]) ->
            vote(_pid, other);
            skip
        }
        :: other != _pid && role[other] == LEADER && term[other] >= term[_pid] ->
            pick(e, 0, SECOND(term[other]));
            if
            :: e == 0 || log[other] & BIT(e) -> d_step { follow(_pid, other, e); skip }
            :: else
            fi
        :: d_step { term[other] > term[_pid] -> hearTerm(_pid, term[other]); skip }
        :: else
        fi;
        other = 0;
        e = 0
    }
    od
}
