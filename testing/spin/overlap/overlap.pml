/* Can an admission be committed while its probe is out? One query, one site, and a cell whose leader may be lost or deposed.
 * The leader logs a provisional record and sends the probe at once. Any message may be late or lost, and the site may fall
 * silent for good. Raft is taken as given: a record that most replicas hold outlives any election, and a first outcome stands.
 *
 * With no option, this is today's order: the record is logged after the echo, and is final.
 * With ALONE, the leader answers once the record is committed and it has the echo itself. An heir must then ADMIT, REJECT
 * or ASK_AGAIN, and each breaks a promise.
 * With VOTES, echoes go to every replica. One that has both the record and the echo stores a vote, and the leader answers
 * on a majority of those. An heir reads the votes of the replicas that elect it. This holds, and is not built: see
 * journal/overlapping-the-commit.md.
 *
 * It holds if nobody is told of an admission that no probe proved, or of two outcomes, and if a decision that was answered
 * can be read in the end, whether or not the site answers. */
#ifndef REPLICAS
#define REPLICAS 3
#endif
#define MOST (REPLICAS / 2 + 1)
#define NONE 0
#define ADMITTED 1
#define REJECTED 2
#if defined(ALONE) || defined(VOTES)
#define PROVISIONAL
#endif

bool silent, proven;                  /* of the site: proven once it has answered a probe */
bool heard[REPLICAS];                 /* the echo, in memory. The first leader is replica 0. */
bool holds[REPLICAS], voted[REPLICAS];
bool fenced[REPLICAS];                /* it has voted for an heir, and takes nothing more from the first leader */
byte holders, votes;
byte proposed;                        /* the outcome that the first leader has proposed */
byte elections, crashes;
bool inLog, heirSawAVote;             /* what the latest heir found */
bool dropped;                         /* by any heir */
byte outcome;                         /* committed */
byte told;

inline tell(what) {
  assert(what != ADMITTED || proven);
  assert(told == NONE || told == what);
  told = what
}

#ifdef BUG_VOTE_WITHOUT_ECHO
#define HAS_ECHO(r) true
#else
#define HAS_ECHO(r) heard[r]
#endif
#ifdef BUG_VOTE_WITHOUT_RECORD
#define HAS_RECORD(r) true
#else
#define HAS_RECORD(r) holds[r]
#endif
#ifdef BUG_VOTE_AFTER_ELECTION
#define MAY_VOTE(r) true
#else
#define MAY_VOTE(r) !fenced[r]
#endif
#ifdef BUG_TOO_FEW_VOTES
#define ENOUGH (MOST - 1)
#else
#define ENOUGH MOST
#endif
#ifdef BUG_CALLER_COUNTS
#define MAY_ANSWER true                /* it cannot know that the leader has given up */
#else
#define MAY_ANSWER (proposed != REJECTED)
#endif
#ifdef PROVISIONAL
#define IS_SENT true
#else
#define IS_SENT (proposed == ADMITTED)
#endif

inline replica(r) {
  if
  :: proven && !heard[r] && crashes == 0 -> heard[r] = true
  :: IS_SENT && !holds[r] && !fenced[r] -> holds[r] = true; holders++
#ifdef VOTES
  :: HAS_RECORD(r) && HAS_ECHO(r) && MAY_VOTE(r) && !voted[r] && crashes == 0 -> voted[r] = true; votes++
#endif
  fi
}

/* Any majority elects the heir. Its log is no older than any elector's, but an earlier heir may have copied or dropped the record. */
inline elect() {
  byte r, electors, holding;
  electors = 0; holding = 0; heirSawAVote = false;
  for (r : 0 .. REPLICAS - 1) {
    if
    :: electors < MOST -> electors++; fenced[r] = true; holding = holding + holds[r]; heirSawAVote = heirSawAVote || voted[r]
    :: REPLICAS - r > MOST - electors -> skip
    fi
  }
  if
  :: holding > 0 || inLog -> inLog = true
  :: holding == 0 || dropped -> inLog = false; dropped = true
  fi;
  if
  :: outcome == NONE && proposed == REJECTED -> outcome = REJECTED
  :: skip
  fi;
  r = 0; electors = 0; holding = 0;
  elections++
}

active proctype cell() {
  byte each;
  do
  :: atomic {
      if
      :: !silent -> silent = true
      :: !silent && !proven -> proven = true
      :: replica(0)
      :: replica(1)
      :: replica(2)
#if REPLICAS == 5
      :: replica(3)
      :: replica(4)
#endif
      :: crashes == 0 -> crashes++;   /* of every node at once */
         for (each : 0 .. REPLICAS - 1) {
           heard[each] = false;
#ifdef BUG_VOTE_IN_MEMORY
           voted[each] = false
#endif
         }
         elect()
      :: elections == 0 || (elections == 1 && outcome == NONE) -> elect()

      /* The first leader, which may not know that it is deposed. It may give up on the site at any time before it admits. */
      :: proposed == NONE && crashes == 0 -> proposed = REJECTED
#ifndef PROVISIONAL
      :: proposed == NONE && heard[0] -> proposed = ADMITTED
      :: proposed == ADMITTED && holders >= MOST && outcome == NONE -> outcome = ADMITTED
#else
#ifdef ALONE
      :: proposed == NONE && heard[0] && holders >= MOST -> proposed = ADMITTED; tell(ADMITTED)
#else
      :: MAY_ANSWER && votes >= ENOUGH && told != ADMITTED && crashes == 0 ->
         proposed = (proposed == NONE -> ADMITTED : proposed); tell(ADMITTED)
#endif
      :: proposed == ADMITTED && elections == 0 && outcome == NONE -> outcome = ADMITTED
#endif
      :: proposed == REJECTED && elections == 0 && outcome == NONE -> outcome = REJECTED

      /* The heir. What it does not admit it may place elsewhere, which is another outcome too. */
      :: elections > 0 && outcome == NONE && !inLog -> outcome = REJECTED
#if defined(ADMIT) || !defined(PROVISIONAL)
      :: elections > 0 && outcome == NONE && inLog -> outcome = ADMITTED
#elif defined(REJECT)
      :: elections > 0 && outcome == NONE && inLog -> outcome = REJECTED
#elif defined(ASK_AGAIN)
      :: elections > 0 && outcome == NONE && inLog && !silent -> proven = true; outcome = ADMITTED
#else
      :: elections > 0 && outcome == NONE && inLog -> outcome = (heirSawAVote -> ADMITTED : REJECTED)
#endif

      /* A read, a retry or an event. */
      :: outcome != NONE && told != outcome -> tell(outcome)
#ifdef BUG_READ_PROVISIONAL
      :: outcome == NONE && holders >= MOST && told != ADMITTED -> tell(ADMITTED)
#endif
      fi
    }
  :: timeout -> assert(told == outcome || told == NONE); break
  od
}
