/*
 * A cell swaps voters for standbys, as in Swaps.java, while replicas start on old disks and find their floors, as in
 * Recovery.java. A swap removes one voter, and then adds one. The removed voter is never told, and keeps running. A
 * restart asks those that the latest lineup names. The leader stores one at most voters before it adds a standby.
 *
 * As in ../growth, every entry names the voters, and a log is kept as its last term and its length. Here a candidate gathers
 * its votes one by one, and keeps those whose givers have forgotten them. Each way to a floor is one step: ../restart takes
 * those apart.
 *
 * Sizes: N replicas, of which the first VOTERS are the founders; TERMS terms; CHANGES removals and nominations; and LOSSES
 * starts on an old or empty disk. The assumption: fewer than half of VOTERS are damaged at a time. An emptied replica that
 * has become a standby is no longer damaged.
 * Only those in the mask CANDIDATES stand, and only those in LOSERS lose a disk,
 * after CHANGES_FIRST changes. Each other name selects a variant. The file `runs` says what each one is.
 */
#ifndef CANDIDATES
#define CANDIDATES 127
#endif
#ifndef LOSERS
#define LOSERS 127
#endif
#ifndef CHANGES_FIRST
#define CHANGES_FIRST 0
#endif
#define LONGEST (TERMS + 4 * CHANGES + LOSSES)
#define BIT(i) (1 << (i))
#define IS(set, i) (((set) >> (i)) & 1)
#define COUNT(s) (IS(s, 0) + IS(s, 1) + IS(s, 2) + IS(s, 3) + IS(s, 4) + IS(s, 5) + IS(s, 6))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define FOUNDERS (BIT(VOTERS) - 1)
#define MAJORITY(of, s) (2 * COUNT((s) & (of)) > COUNT(of))

/* The nth entry in the log of term t's leader. Its two sets of voters differ while a change is under way. */
#define AT(t, n) (((t) - 1) * LONGEST + (n) - 1)
byte entryTerm[TERMS * LONGEST], entryOld[TERMS * LONGEST], entryNew[TERMS * LONGEST];

/* A position orders logs by their last term, and then by their length. 0 is an empty log. */
#define POSITION(t, n) (32 * (t) + (n))
#define TERM(p) ((p) / 32)
#define LENGTH(p) ((p) % 32)
#define PREFIX(p, n) POSITION(entryTerm[AT(TERM(p), n)], n)
#define HOLDS(p, q) ((q) == 0 || (LENGTH(p) >= LENGTH(q) && PREFIX(p, LENGTH(q)) == (q)))
#define OLD(p) ((p) == 0 -> FOUNDERS : entryOld[AT(TERM(p), LENGTH(p))])
#define NEW(p) ((p) == 0 -> FOUNDERS : entryNew[AT(TERM(p), LENGTH(p))])
#define NAMED(p) (OLD(p) | NEW(p))

/* Lineups are numbered in their order. Each names the voters, and the standby that is about to join them. */
#define LINEUP(t, n) (8 * (t) + (n))
byte named[8 * (TERMS + 1)];

/* On disk. */
byte term[N], log[N], lineup[N];

/* In memory. */
byte floor[N], backers[N], leaders, unsurveyed;

/* What really happened. */
byte committed, damaged, losses, changes;

hidden byte a, holders, awaited, before, furthest, oldSet, newSet, enough;

inline pick(x, low, high) {
    x = low;
    do
    :: x < high -> x++
    :: break
    od;
    skip
}

inline weigh(p, s) {
    oldSet = OLD(p);
    newSet = NEW(p);
    enough = MAJORITY(oldSet, s) && MAJORITY(newSet, s)
}

inline append(l, from, to) {
    entryOld[AT(term[l], LENGTH(log[l]) + 1)] = from;
    entryNew[AT(term[l], LENGTH(log[l]) + 1)] = to;
    entryTerm[AT(term[l], LENGTH(log[l]) + 1)] = term[l];
    log[l] = POSITION(term[l], LENGTH(log[l]) + 1)
}

inline resign(r) {
    leaders = leaders & ~BIT(r);
    backers[r] = 0
}

inline noteProgress(r) {
    if
    :: log[r] >= floor[r] -> floor[r] = 0; damaged = damaged & ~BIT(r)
    :: else
    fi
}

inline vote(v, c) {
    term[v] = term[c];
    resign(v);
    backers[c] = backers[c] | BIT(v);
    weigh(log[c], backers[c]);
    if
    :: enough ->
        /* A term has one leader, which has all that earlier terms committed. */
        assert(entryTerm[AT(term[c], 1)] == 0);
        assert(TERM(committed) > term[c] || HOLDS(log[c], committed));
        backers[c] = 0;
        leaders = leaders | BIT(c);
        for (a : 1 .. LENGTH(log[c])) {
            entryTerm[AT(term[c], a)] = entryTerm[AT(TERM(log[c]), a)];
            entryOld[AT(term[c], a)] = entryOld[AT(TERM(log[c]), a)];
            entryNew[AT(term[c], a)] = entryNew[AT(TERM(log[c]), a)]
        };
        /* As Ratis does, though the change may not be committed. */
        append(c, newSet, newSet)
    :: else
    fi
}

inline follow(f, l) {
    term[f] = term[l];
    resign(f);
    log[f] = log[l];
    noteProgress(f);
    holders = 0;
    for (a : 0 .. N - 1) {
        holders = holders | (term[a] == term[l] && log[a] == log[l] -> BIT(a) : 0)
    };
    weigh(log[l], holders);
    if
    :: enough ->
        /* No two leaders commit different entries. */
        assert(HOLDS(log[l], committed) || HOLDS(committed, log[l]));
        committed = MAX(committed, log[l])
    :: else
    fi
}

inline announce(l, who) {
    lineup[l] = MAX(lineup[l], LINEUP(term[l], 0)) + 1;
    named[lineup[l]] = who
}

/* The leader takes r for dead, rightly or not, or goes on with making it a voter. */
inline change(l, r) {
    holders = 0;
    for (a : 0 .. N - 1) {
        holders = holders | (lineup[a] == lineup[l] -> BIT(a) : 0)
    };
    weigh(log[l], holders);
#ifdef UNCONFIRMED
    enough = true;
#endif
    if
#ifdef ONE_STEP
    :: IS(oldSet, r) && !IS(oldSet, N - 1) -> changes++; append(l, oldSet, (oldSet & ~BIT(r) | BIT(N - 1)))
#else
    :: COUNT(oldSet) == VOTERS && IS(oldSet, r) && changes < CHANGES -> changes++; append(l, oldSet, (oldSet & ~BIT(r)))
    :: COUNT(oldSet) < VOTERS && !IS(oldSet | unsurveyed, r) && log[r] == 0 && term[r] <= term[l] ->
        if
        :: lineup[l] > LINEUP(term[l], 0) && named[lineup[l]] == (oldSet | BIT(r)) ->
            if
            :: enough -> follow(r, l); append(l, oldSet, (oldSet | BIT(r)))
            :: else
            fi
        :: else ->
            if
            :: changes < CHANGES -> changes++; announce(l, (oldSet | BIT(r)))
            :: else
            fi
        fi
#endif
    :: else
    fi
}

inline learn(r, p) {
    floor[r] = p;
    unsurveyed = unsurveyed & ~BIT(r);
    if
    :: log[r] == 0 && !IS(named[lineup[r]], r) ->
#ifdef STANDBY_FORGETS
        lineup[r] = 0;
#endif
        damaged = damaged & ~BIT(r)
    :: else -> noteProgress(r)
    fi
}

/* The first way to a floor: it hears one replica, then all that its lineup names, and so on while a later lineup turns up. */
inline survey(r, first) {
    awaited = BIT(first) | BIT(r);
#ifdef OWN_LINEUP
    awaited = named[lineup[r]] | BIT(r);
#else
    before = 0;
    do
    :: before != awaited ->
        before = awaited;
        for (a : 0 .. N - 1) {
            lineup[r] = (IS(awaited, a) -> MAX(lineup[r], lineup[a]) : lineup[r])
        };
        awaited = named[lineup[r]] | BIT(r)
    :: else -> break
    od;
#endif
    furthest = 0;
    for (a : 0 .. N - 1) {
        furthest = (IS(awaited, a) -> MAX(furthest, log[a]) : furthest);
        term[r] = (IS(awaited, a) -> MAX(term[r], term[a]) : term[r])
    };
    learn(r, furthest)
}

/* The second way: a majority of a leader's settled voters, without r, holds an entry that was written after r's start. */
inline rejoin(r) {
    holders = 0;
    for (a : 0 .. N - 1) {
        holders = holders | (a != r && term[a] == TERM(floor[r]) && log[a] >= floor[r] -> BIT(a) : 0)
    };
    weigh(floor[r], holders);
#ifdef STANDBYS_COUNT
    enough = 2 * COUNT(holders) > COUNT(newSet);
#endif
    if
    :: enough ->
        for (a : 0 .. N - 1) {
            lineup[r] = (IS(holders, a) -> MAX(lineup[r], lineup[a]) : lineup[r])
        };
        term[r] = MAX(term[r], TERM(floor[r]));
        learn(r, floor[r])
    :: else
    fi
}

#define SETTLED(l) (IS(leaders, l) && OLD(log[l]) == NEW(log[l]))
#define IN_CHARGE(l) (SETTLED(l) && HOLDS(committed, log[l]) && lineup[l] < LINEUP(term[l] + 1, 0))
#ifdef STANDBYS_COUNT
#define FEEDS(l, f) true
#else
#define FEEDS(l, f) (IS(NAMED(log[l]), f))
#endif

init {
    byte i, x;
    d_step {
        entryTerm[0] = 1;
        entryOld[0] = FOUNDERS;
        entryNew[0] = FOUNDERS;
        named[0] = FOUNDERS;
        committed = POSITION(1, 1);
        leaders = BIT(0);
        for (i : 0 .. N - 1) {
            term[i] = 1;
            log[i] = (i < VOTERS -> committed : 0);
            learn(i, committed)
        };
        i = 0
    };
end:
    do
    :: atomic {
        pick(i, 0, N - 1);
        if
        :: d_step { IS(leaders, i) && !SETTLED(i) && HOLDS(committed, log[i]) -> newSet = NEW(log[i]); append(i, newSet, newSet) }
        :: IN_CHARGE(i) ->
            /* The founders that follow are alike, so the first to go may as well be the last of them or the first leader. */
            pick(x, 0, N - 1);
            if
            :: d_step { x != i && (changes > 0 || x == 0 || x == VOTERS - 1) -> change(i, x); skip }
            :: else
            fi
        :: d_step { IN_CHARGE(i) && named[lineup[i]] != NEW(log[i]) -> newSet = NEW(log[i]); announce(i, newSet) }
        :: d_step {
            IS(CANDIDATES, i) && term[i] < TERMS && !IS(unsurveyed, i) && floor[i] == 0 && log[i] != 0 && IS(NEW(log[i]), i) ->
            resign(i);
            term[i]++;
            backers[i] = BIT(i)
        }
        :: !IS(unsurveyed, i) ->
            pick(x, 0, N - 1);
            if
            :: d_step {
                /* Ratis votes only for a candidate that its own log names. */
                backers[x] != 0 && term[x] > term[i] && log[x] >= MAX(log[i], floor[i]) && IS(NAMED(log[x]), i) &&
                    IS(NEW(log[i]), x) ->
                vote(i, x);
                skip
            }
            :: d_step { IS(leaders, x) && term[x] >= term[i] && log[i] != log[x] && FEEDS(x, i) -> follow(i, x); skip }
            :: d_step { IS(leaders, x) && IS(NAMED(log[x]), i) && lineup[x] > lineup[i] -> lineup[i] = lineup[x] }
            :: else
            fi
        :: IS(unsurveyed, i) ->
            pick(x, 0, N - 1);
            d_step { survey(i, x); skip }
        :: IS(unsurveyed, i) && floor[i] == 0 ->
            pick(x, 0, N - 1);
            if
            :: d_step { SETTLED(x) -> newSet = NEW(log[x]); append(x, newSet, newSet); floor[i] = log[x]; lineup[i] = lineup[x] }
            :: else
            fi
        :: d_step { IS(unsurveyed, i) && floor[i] != 0 -> rejoin(i); skip }
        :: IS(LOSERS, i) && changes >= CHANGES_FIRST && losses < LOSSES && log[i] != 0 && 2 * COUNT(damaged | BIT(i)) < VOTERS ->
            pick(x, 0, LENGTH(log[i]));
            d_step {
                losses++;
                log[i] = (x == 0 -> 0 : PREFIX(log[i], x));
                term[i] = TERM(log[i]);
                floor[i] = 0;
                lineup[i] = 0;
                resign(i);
                damaged = damaged | BIT(i);
                unsurveyed = unsurveyed | BIT(i)
            }
        :: true
        fi;
        i = 0;
        x = 0
    }
    od
}
