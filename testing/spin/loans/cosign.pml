/* A lease on a resource that has moved rests on the heir's terms as well as on its lender's. The borrower logs cosign, and from
 * then on lists the closed index and its pin in its requests to the heir, and promises only what both have granted. With OWN
 * it has no lender, and has promised whole leases. Requests, grants and write-offs may be lost, or late by any time.
 * It holds if nobody gives the room away, or ends the lease, within a time that its holder is promised. Clock rates are left
 * to terms.pml. */
#define TERM 2
#ifndef LONG_LEASE
#define LONG_LEASE 3
#endif
#define END (LONG_LEASE + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

typedef Request {
  byte number;      /* 0 for none */
  byte askedAt;
  bool lists;       /* the closed index */
  byte pinnedUntil
}

byte now, promisedUntil;
byte deadline, pinned;          /* of the lease, in the borrower's log */
byte lenderTerm, lenderPin;     /* how far the lender has granted each */
byte countsFrom;                /* when the heir's term began, as far as the borrower's own ending goes */
bool cosigned, ended, givenAway;
Request asked, logged, granted; /* the borrower's latest, the heir's record, and what the borrower has heard of that */
byte lapsedTo;                  /* 0 unless the borrower has yet to hear of a write-off */

inline copy(to, from) {
  to.number = from.number; to.askedAt = from.askedAt; to.lists = from.lists; to.pinnedUntil = from.pinnedUntil
}

#ifdef OWN
#define HAS_LENDER false
#else
#define HAS_LENDER true
#endif
#ifdef BUG_LIST_AT_ONCE
#define LISTS true
#else
#define LISTS cosigned
#endif
#ifdef BUG_PROMISE_WITHOUT_HEIR
#define HEIR_COVER deadline
#else
#define HEIR_COVER (cosigned -> MAX(granted.askedAt + TERM, pinned) : deadline)
#endif
#define LENDER_COVER (HAS_LENDER -> MAX(lenderTerm, pinned) : deadline)
#ifdef BUG_PIN_WITHOUT_HEIR
#define HEIR_HAS_PIN true
#else
#define HEIR_HAS_PIN (!cosigned || granted.pinnedUntil >= deadline)
#endif
#if defined(BUG_PIN_PAST_THE_LENDER)
#define PINS_AT_COSIGN true
#elif defined(BUG_LEAVE_UNPINNED)
#define PINS_AT_COSIGN false
#else
#define PINS_AT_COSIGN (!HAS_LENDER)
#endif
#ifdef BUG_END_UNLISTED
#define WRITE_OFF_COUNTS cosigned
#else
#define WRITE_OFF_COUNTS (cosigned && logged.lists)
#endif
#ifdef BUG_COUNT_FROM_EARLIER_TERM
#define FROM_AT_COSIGN countsFrom
#else
#define FROM_AT_COSIGN now
#endif

active proctype cells() {
  do
  :: atomic {
      if
      :: now < END -> now++
      :: HAS_LENDER && !ended && (lenderTerm == 0 || now < MAX(lenderTerm, lenderPin)) ->
         lenderTerm = now + TERM; lenderPin = deadline
      :: !ended && (deadline == 0 && !cosigned || now < deadline) -> deadline = now + LONG_LEASE
      :: !ended && (HAS_LENDER || cosigned) && (!HAS_LENDER || lenderPin >= deadline) && HEIR_HAS_PIN -> pinned = deadline
      :: !ended && now < MIN(deadline, MIN(LENDER_COVER, HEIR_COVER)) ->
         promisedUntil = MAX(promisedUntil, MIN(deadline, MIN(LENDER_COVER, HEIR_COVER)))
      :: asked.number < 3 && lapsedTo == 0 ->
         asked.number++; asked.askedAt = now; asked.lists = LISTS; asked.pinnedUntil = (LISTS -> deadline : 0)
      :: asked.number > logged.number && lapsedTo == 0 -> copy(logged, asked)
      :: logged.number > granted.number -> copy(granted, logged); countsFrom = MAX(countsFrom, granted.askedAt)
      :: !cosigned && granted.number > 0 ->
         cosigned = true; countsFrom = FROM_AT_COSIGN; pinned = (PINS_AT_COSIGN -> deadline : pinned)
      /* The lender writes its term off. */
      :: HAS_LENDER && lenderTerm > 0 && now >= MAX(lenderTerm, lenderPin) -> givenAway = true
      /* The heir does, at the earliest that it could. It refuses the requests that were made before the borrower heard. */
      :: logged.number > 0 && now >= logged.askedAt + TERM && now > lapsedTo ->
         lapsedTo = now; givenAway = givenAway || (logged.lists && now >= logged.pinnedUntil)
      :: lapsedTo > 0 ->
         ended = ended || (WRITE_OFF_COUNTS && pinned <= lapsedTo); lapsedTo = 0; copy(asked, logged)
      /* The borrower's own count of the heir's term is over. */
      :: cosigned && now >= countsFrom + TERM && now >= pinned -> ended = true
      fi;
      assert(!(givenAway || ended) || now >= promisedUntil)
    }
  :: timeout -> break
  od
}
