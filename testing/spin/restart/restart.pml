/*
 * Raft with disks that may be old at any start, and the restart rule of RestartRule.java and Recovery.java.
 *
 * Each leader writes one entry, so a log is a set of terms, kept as bits. A call is one step, but a candidate keeps its
 * votes and a leader its acknowledgements, whatever has since happened to the replica that gave them.
 *
 * Sizes: N replicas, TERMS terms, LOSSES starts on an old disk, RESTARTS starts on an intact one.
 * Only the first CANDIDATES replicas stand for election, and only the first LOSERS lose a disk.
 * The assumption: only a minority is damaged at once. A replica is damaged from a loss until it has caught up.
 * Each other name below selects a variant. The file `runs` says what each one is.
 */
#ifndef CANDIDATES
#define CANDIDATES N
#endif
#ifndef LOSERS
#define LOSERS N
#endif
#define MAJORITY (N / 2 + 1)
#define BIT(i) (1 << (i))
#define UP_TO(t) ((2 << (t)) - 1)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define LAST(l) ((l) >= 16 -> 4 : ((l) >= 8 -> 3 : ((l) >= 4 -> 2 : ((l) >= 2 -> 1 : 0))))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* On disk. */
byte term[N], log[N];
bool voted[N];

/* In memory. `backers` are a candidate's voters, and then the holders of a leader's entry. */
byte role[N], backers[N], floorTerm[N], floorLast[N];
byte unasked[N];

/* What really happened. */
byte damaged, losses, restarts, leaderLog[TERMS + 1];
bool committed[TERMS + 1];

#define SURVEYED(i) (unasked[i] == 0)
#define CAUGHT_UP(i) (SURVEYED(i) && floorLast[i] == 0)
#define OTHERS(i) (UP_TO(N - 1) & ~BIT(i))

#ifdef FOLLOW_ANY_TERM
#define MAY_FOLLOW(i, t) SURVEYED(i)
#else
#define MAY_FOLLOW(i, t) (SURVEYED(i) && (t) >= floorTerm[i])
#endif

#ifdef VOTE_AGAIN
#define FRESH(i, t) ((t) >= floorTerm[i])
#else
#define FRESH(i, t) ((t) > floorTerm[i])
#endif

#ifdef VOTE_BY_OWN_LOG
#define MAY_VOTE(i, c) (SURVEYED(i) && FRESH(i, term[c]))
#else
#define MAY_VOTE(i, c) (SURVEYED(i) && FRESH(i, term[c]) && LAST(log[c]) >= floorLast[i])
#endif

#ifdef STAND_EARLY
#define MAY_STAND(i) SURVEYED(i)
#else
#define MAY_STAND(i) CAUGHT_UP(i)
#endif

#ifdef ANY_NUMBER_DAMAGED
#define MAY_LOSE(i) true
#elif defined(SURVIVOR)
#define COVERS(j, i) (j < N && j != i && !(damaged & BIT(j)) && term[j % N] >= term[i] && (log[i] & ~log[j % N]) == 0)
#define MAY_LOSE(i) (COVERS(0, i) || COVERS(1, i) || COVERS(2, i) || COVERS(3, i) || COVERS(4, i))
#else
#define MAY_LOSE(i) (COUNT(damaged | BIT(i)) < MAJORITY)
#endif

hidden byte a, b;

/* Every leader holds all that an earlier term committed. */
inline checkLeaders() {
    for (a : 1 .. TERMS) {
        for (b : a + 1 .. TERMS) {
            assert(!committed[a] || leaderLog[b] == 0 || (leaderLog[a] & ~leaderLog[b]) == 0)
        }
    }
}

inline hearTerm(i, t) {
    if
    :: t > term[i] ->
        term[i] = t;
        voted[i] = false;
        role[i] = FOLLOWER;
        backers[i] = 0;
        /* A floor that no longer binds is dropped, only to keep the search small. */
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

inline stand(i) {
    term[i] = MAX(term[i], floorTerm[i]) + 1;
    voted[i] = true;
    role[i] = CANDIDATE;
    backers[i] = BIT(i)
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
        log[c] = log[c] | BIT(term[c]);
        leaderLog[term[c]] = log[c];
        checkLeaders();
        noteProgress(c)
    :: else
    fi
}

/* Takes the leader's entries up to term t. With t = 0 it is a heartbeat. */
inline follow(i, l, t) {
    hearTerm(i, term[l]);
    role[i] = FOLLOWER;
    backers[i] = 0;
    if
    :: (log[i] & UP_TO(t)) != (log[l] & UP_TO(t)) -> log[i] = log[l] & UP_TO(t)
    :: else
    fi;
    noteProgress(i);
    if
    :: t == term[l] ->
        backers[l] = backers[l] | BIT(i);
        committed[t] = committed[t] || COUNT(backers[l]) >= MAJORITY;
        checkLeaders()
    :: else
    fi
}

/* The survey's second round. The first shows only as the rule that a restart of someone yet unasked begins it again. */
inline ask(i, j) {
    floorTerm[i] = MAX(floorTerm[i], term[j]);
    floorLast[i] = MAX(floorLast[i], LAST(log[j]));
    unasked[i] = unasked[i] & ~BIT(j);
#if !defined(TERM_NOT_SAVED) && !defined(FOLLOW_ANY_TERM)
    if
    :: SURVEYED(i) -> hearTerm(i, floorTerm[i])
    :: else
    fi;
#endif
    noteProgress(i)
}

inline beginSurvey(i) {
#ifdef OWN_TERM_IGNORED
    floorTerm[i] = 0;
#else
    floorTerm[i] = term[i];
#endif
    floorLast[i] = 0;
    unasked[i] = OTHERS(i)
}

inline start(i) {
    role[i] = FOLLOWER;
    backers[i] = 0;
#ifdef PLAIN_RAFT
    damaged = damaged & ~BIT(i)
#else
    beginSurvey(i);
#ifndef ONE_ROUND
    for (a : 0 .. N - 1) {
        if
        :: unasked[a] & BIT(i) -> beginSurvey(a)
        :: else
        fi
    }
#endif
#endif
}

/* The disk goes back to an earlier term or to no vote, and to any log that may have existed by then. */
inline lose(i, t, from, upTo) {
    losses++;
    damaged = damaged | BIT(i);
    term[i] = t;
    voted[i] = false;
    log[i] = leaderLog[from] & UP_TO(upTo);
    start(i)
}

inline pick(x, low, high) {
    x = low;
    do
    :: x < high -> x++
    :: break
    od
}

active [N] proctype Replica() {
    byte other, t, from;
end:
    do
    :: d_step { MAY_STAND(_pid) && MAX(term[_pid], floorTerm[_pid]) < TERMS && _pid < CANDIDATES -> stand(_pid) }
    :: d_step { restarts < RESTARTS -> restarts++; start(_pid); skip }
#ifdef TERM_FILE_LOST
    /* As TermFile.java restores it. The log is whole, so this does not count as damage. */
    :: d_step { restarts < RESTARTS -> restarts++; term[_pid] = LAST(log[_pid]); voted[_pid] = false; start(_pid); skip }
#endif
    :: atomic {
        _pid < LOSERS && losses < LOSSES && term[_pid] > 0 && MAY_LOSE(_pid) ->
#ifdef EMPTY_ONLY
        d_step { lose(_pid, 0, 0, 0); skip }
#else
        pick(t, 0, term[_pid]);
        pick(from, 0, t);
        pick(other, 0, from);
        d_step { lose(_pid, t, from, other); other = 0; t = 0; from = 0 }
#endif
    }
    :: d_step {
        !SURVEYED(_pid) ->
        for (other : 0 .. N - 1) {
            if
            :: unasked[_pid] & BIT(other) -> break
            :: else
            fi
        };
        ask(_pid, other);
        other = 0
    }
#ifdef SKIP_ONE
    :: atomic {
        unasked[_pid] == OTHERS(_pid) ->
        pick(other, 0, N - 1);
        unasked[_pid] = unasked[_pid] & ~BIT(other);
        other = 0
    }
#endif
    :: atomic {
        SURVEYED(_pid) ->
        pick(other, 0, N - 1);
        if
        :: d_step {
            other != _pid && role[other] == CANDIDATE && MAY_VOTE(_pid, other) &&
                (term[other] > term[_pid] || (term[other] == term[_pid] && !voted[_pid])) &&
                LAST(log[other]) >= LAST(log[_pid]) ->
            vote(_pid, other);
            skip
        }
        :: other != _pid && role[other] == LEADER && term[other] >= term[_pid] && MAY_FOLLOW(_pid, term[other]) ->
            pick(t, 0, term[other]);
            if
            :: t == 0 || log[other] & BIT(t) -> d_step { follow(_pid, other, t); skip }
            :: else
            fi
        :: d_step { term[other] > term[_pid] -> hearTerm(_pid, term[other]); skip }
        :: else
        fi;
        other = 0;
        t = 0
    }
    od
}
