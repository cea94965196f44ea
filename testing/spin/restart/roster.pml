/*
 * Which of a replica's two folders keeps its seal, by Roster.java.
 *
 * One replica starts on either folder, and may stop at any step. The others are one store of what they have been told,
 * which is right as long as one of those who stored a claim remembers it. restart.pml checks the rest of the rule.
 *
 * Size: STARTS starts. Each other name below selects a variant. The file `runs` says what each one is.
 */
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* On each folder. Starts are numbered from 1, and the first ran on folder 0. */
bool sealed[2];
byte ofFolder[2], joinedHere[2], records[2];

/* At the others: the latest start that they take to have joined. */
byte joined = 1;

/* What really happened. */
byte acknowledged, starts = 1;
bool hadFloor[2];

/* The process. */
byte folder, number;

inline hear() {
    if
    :: joined > joinedHere[folder] && joined != ofFolder[folder] ->
        /* A seal is lost only to a process that had found its floor on the other folder. */
        assert(!sealed[folder] || hadFloor[1 - folder]);
        sealed[folder] = false
    :: else
    fi;
    joinedHere[folder] = MAX(joinedHere[folder], joined)
}

inline tell() {
#ifdef EVERY_START_JOINS
    joined = number
#elif defined(ONE_CLAIM)
    joined = (joinedHere[folder] == number -> number : 0)
#else
    joined = MAX(joined, joinedHere[folder])
#endif
}

#define OR_STOP if :: skip :: goto stopped fi

active proctype Replica() {
    sealed[0] = true;
    ofFolder[0] = 1;
    joinedHere[0] = 1;
stopped:
    if
    :: starts == STARTS -> goto done
    :: else -> starts++
    fi;
    if
    :: folder = 0
    :: folder = 1
    fi;
    hear();
    OR_STOP;
    number = starts;
    ofFolder[folder] = number;
    OR_STOP;
    tell();
    /* From here on the others count its answers, and its seal. */
    assert(!sealed[folder] || records[folder] == acknowledged);
    OR_STOP;
    hadFloor[folder] = true;
    joinedHere[folder] = number;
    OR_STOP;
#ifndef JOIN_UNCONFIRMED
    tell();
    OR_STOP;
#endif
    acknowledged++;
    records[folder] = acknowledged;
    OR_STOP;
    sealed[folder] = true;
    hadFloor[1 - folder] = false;
    goto stopped;
done:
    skip
}
