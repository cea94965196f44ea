/*
 * A cell grows from three voters to five, as in Growth.java, while replicas install checkpoints and start on old disks.
 *
 * Every entry names the voters, as Ratis's first entry of each term does. A log is a prefix of one leader's, so it is kept
 * as its last term and its length. An election is one step, and so is the restart rule's survey: ../restart takes
 * those apart. Replicas 0 to 2 are the founders.
 *
 * Sizes: TERMS terms and LOSSES starts on an old disk, which may come with the old file that lists only the founders.
 * The assumption: one replica is damaged at a time, or two once all five vote.
 * Each other name below selects a variant. The file `runs` says what each one is.
 */
#define N 5
#define LONGEST (4 + TERMS) /* Only a broken variant could write more. */
#define BIT(i) (1 << (i))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* Voters are the first few replicas. 34 is the joint configuration of the first three and the first four. */
#define OLD(v) ((v) / 10)
#define NEW(v) ((v) % 10)
#define SETTLED(n) (11 * (n))
#define MAJORITY(n, s) (2 * COUNT((s) & (BIT(n) - 1)) > (n))
#define QUORUM(v, s) (MAJORITY(OLD(v), s) && MAJORITY(NEW(v), s))

/* The nth entry in the log of term t's leader. */
#define AT(t, n) (((t) - 1) * LONGEST + (n) - 1)
byte entryTerm[TERMS * LONGEST], entryVoters[TERMS * LONGEST];

/* A position orders logs by their last term, and then by their length. 0 is an empty log. */
#define POSITION(t, n) (16 * (t) + (n))
#define TERM(p) ((p) / 16)
#define LENGTH(p) ((p) % 16)
#define PREFIX(p, n) POSITION(entryTerm[AT(TERM(p), n)], n)
#define HOLDS(p, q) ((q) == 0 || (LENGTH(p) >= LENGTH(q) && PREFIX(p, LENGTH(q)) == (q)))
#define VOTERS_AT(p) ((p) == 0 -> SETTLED(3) : entryVoters[AT(TERM(p), LENGTH(p))])

byte term[N], log[N], voters[N], floor[N];
byte leaders, unsurveyed, oldFiles, damaged, losses;

/* The furthest entry that any leader has committed. */
byte committed;

#define IS(set, i) (((set) >> (i)) & 1)
hidden byte a, holders;

inline pick(x, low, high) {
    x = low;
    do
    :: x < high -> x++
    :: break
    od;
    skip
}

inline findHolders(l, p) {
    holders = 0;
    for (a : 0 .. N - 1) {
        if
        :: term[a] == term[l] && HOLDS(log[a], p) -> holders = holders | BIT(a)
        :: else
        fi
    }
}

inline append(l, v) {
    entryTerm[AT(term[l], LENGTH(log[l]) + 1)] = term[l];
    entryVoters[AT(term[l], LENGTH(log[l]) + 1)] = v;
    log[l] = POSITION(term[l], LENGTH(log[l]) + 1);
    voters[l] = v
}

inline noteProgress(i) {
    if
    :: log[i] >= floor[i] -> floor[i] = 0; damaged = damaged & ~BIT(i)
    :: else
    fi
}

inline elect(c, t, backers) {
    assert(entryTerm[AT(t, 1)] == 0);
    for (a : 0 .. N - 1) {
        term[a] = (IS(backers, a) -> t : term[a])
    };
    leaders = leaders & ~backers | BIT(c);
    for (a : 1 .. LENGTH(log[c])) {
        entryTerm[AT(t, a)] = entryTerm[AT(TERM(log[c]), a)];
        entryVoters[AT(t, a)] = entryVoters[AT(TERM(log[c]), a)]
    };
#ifdef KEEPS_JOINT
    append(c, voters[c])
#else
    /* As Ratis does, though the joint configuration may not be committed. */
    append(c, SETTLED(NEW(voters[c])))
#endif
}

/* Replica i takes leader l's log up to position p. No two leaders may commit different entries. */
inline follow(i, l, p) {
    term[i] = term[l];
    leaders = leaders & ~BIT(i);
    log[i] = p;
    noteProgress(i);
    findHolders(l, p);
    if
    :: TERM(p) == term[l] && QUORUM(voters[l], holders) ->
        assert(HOLDS(p, committed) || HOLDS(committed, p));
        committed = MAX(committed, p)
    :: else
    fi
}

inline grow(l) {
    findHolders(l, log[l]);
    if
    :: OLD(voters[l]) != NEW(voters[l]) && HOLDS(committed, log[l]) -> append(l, SETTLED(NEW(voters[l])))
#ifdef TWO_AT_ONCE
    :: voters[l] == SETTLED(3) && oldFiles == 0 && HOLDS(committed, log[l]) -> append(l, 35)
#elif defined(MAJORITY_WILL_DO)
    :: voters[l] % 11 == 0 && NEW(voters[l]) < N && oldFiles == 0 && HOLDS(committed, log[l]) -> append(l, voters[l] + 1)
#else
    :: voters[l] % 11 == 0 && NEW(voters[l]) < N && oldFiles == 0 && (~holders & (BIT(NEW(voters[l])) - 1)) == 0 ->
        append(l, voters[l] + 1)
#endif
    :: else
    fi
}

inline survey(i) {
    for (a : 0 .. (IS(oldFiles, i) -> 2 : N - 1)) {
        term[i] = MAX(term[i], term[a]);
        floor[i] = MAX(floor[i], log[a])
    };
    unsurveyed = unsurveyed & ~BIT(i);
    noteProgress(i)
}

#ifdef TRUSTS_ITS_FILE
#define MAY_SURVEY(i) true
#else
#define MAY_SURVEY(i) (!IS(oldFiles, i) || (voters[0] == 33 && voters[1] == 33 && voters[2] == 33))
#endif

#define GRANTS(i, c, t) (!IS(unsurveyed, i) && term[i] < (t) && log[c] >= MAX(log[i], floor[i]))
#define BACKS(s, i, c, t) (!IS(s, i) || GRANTS(i, c, t))
#define ALL_BACK(s, c, t) (BACKS(s, 0, c, t) && BACKS(s, 1, c, t) && BACKS(s, 2, c, t) && BACKS(s, 3, c, t) && BACKS(s, 4, c, t))

init {
    byte i, x, y;
    d_step {
        entryTerm[0] = 1;
        entryVoters[0] = SETTLED(3);
        committed = POSITION(1, 1);
        leaders = BIT(0);
        for (i : 0 .. N - 1) {
            term[i] = 1;
            log[i] = (i < 3 -> committed : 0);
            voters[i] = SETTLED(3)
        };
        i = 0
    };
end:
    do
    :: atomic {
        pick(i, 0, N - 1);
        if
        :: IS(leaders, i) && LENGTH(log[i]) < LONGEST -> d_step { grow(i); skip }
        :: term[i] < TERMS && i < NEW(voters[i]) && log[i] != 0 && LENGTH(log[i]) < LONGEST ->
            pick(x, term[i] + 1, TERMS);
            pick(y, 3, 31);
            if
            :: d_step { IS(y, i) && COUNT(y) <= 3 && QUORUM(voters[i], y) && ALL_BACK(y, i, x) -> elect(i, x, y); skip }
            :: else
            fi
        :: !IS(unsurveyed, i) ->
            pick(x, 0, N - 1);
            if
            :: x != i && IS(leaders, x) && term[x] >= term[i] ->
                pick(y, 1, LENGTH(log[x]));
                y = PREFIX(log[x], y);
                if
                /* Entries, or a checkpoint with its voters. */
                :: d_step { !HOLDS(log[i], y) -> follow(i, x, y); voters[i] = VOTERS_AT(y) }
#ifdef VOTERS_AFTER_CHECKPOINT
                /* It crashes between the two. */
                :: d_step { !HOLDS(log[i], y) && HOLDS(committed, y) -> follow(i, x, y); skip }
#endif
#ifdef LEADERS_VOTERS
                /* Ratis forgets them at the next entry, if the leader named them only after the checkpoint. */
                :: d_step { !HOLDS(log[i], y) && HOLDS(committed, y) && y != log[x] -> follow(i, x, y); skip }
#endif
                :: else
                fi
            :: else
            fi
        :: d_step { IS(unsurveyed, i) && MAY_SURVEY(i) -> survey(i); skip }
        :: IS(oldFiles, i) && IS(unsurveyed, i) -> oldFiles = oldFiles & ~BIT(i)
        :: losses < LOSSES && log[i] != 0 && COUNT(damaged | BIT(i)) <= (VOTERS_AT(committed) == SETTLED(5) -> 2 : 1) ->
            pick(x, 0, LENGTH(log[i]));
            pick(y, 0, (i < 3 -> 1 : 0));
            d_step {
                losses++;
                log[i] = (x == 0 -> 0 : PREFIX(log[i], x));
                term[i] = TERM(log[i]);
                voters[i] = VOTERS_AT(log[i]);
                floor[i] = 0;
                leaders = leaders & ~BIT(i);
                damaged = damaged | BIT(i);
                unsurveyed = unsurveyed | BIT(i);
                oldFiles = oldFiles & ~BIT(i) | y << i
            }
        :: true
        fi;
        i = 0;
        x = 0;
        y = 0
    }
    od
}
