/* A lease on a resource that has moved leaves the terms of a former owner: its lender, or an earlier heir. The borrower asks that
 * cell for a term whose lapse frees nothing, and logs sign_over once it has one. Requests, grants and records may be late by
 * any time, and a new leader or a new version may come at any step. The present owner's terms are left to cosign.pml.
 * It holds if the former owner never frees the room within a time that its holder is promised. */
#define TERM 2
#define END 4
#define REQUESTS 4

byte now, promisedUntil;
byte asked, logged, granted;    /* numbers of requests: the borrower's latest, the former owner's record, and what was heard of that */
byte askedAt[REQUESTS + 1];
bool frees[REQUESTS + 1];       /* whether that term's lapse frees the room */
bool leaving;
byte since;                     /* the last request from before it began to leave */
bool proposed, outdated, signedOver, fenced, givenAway;

#ifdef BUG_FORGET_THE_RECORD
#define FREES (!leaving)
#else
#define FREES (!leaving && !signedOver)
#endif
#if defined(BUG_SIGN_UNGRANTED)
#define AGREED (asked > since)
#elif defined(BUG_TRUST_AN_EARLIER_GRANT)
#define AGREED (granted > 0 && !frees[granted])
#else
#define AGREED (granted > since)
#endif
#ifdef BUG_ANY_VERSION
#define APPLIES true
#else
#define APPLIES (!outdated)
#endif
#ifdef BUG_FENCE_FREES_ALL
#define MAY_FREE (frees[logged] || fenced)
#else
#define MAY_FREE frees[logged]
#endif

active proctype cells() {
  do
  :: atomic {
      if
      :: now < END -> now++
      :: !fenced && asked < REQUESTS -> asked++; askedAt[asked] = now; frees[asked] = FREES
      /* Any later request may arrive. After a write-off, none is granted until the lease has been ended. */
      :: !fenced && !givenAway && logged < asked ->
         logged++;
         do
         :: logged < asked -> logged++
         :: break
         od
      :: granted < logged -> granted = logged
      :: !fenced && !signedOver && granted > 0 -> promisedUntil = askedAt[granted] + TERM
      :: !fenced && signedOver -> promisedUntil = END + 1
      :: !leaving && !proposed && !signedOver -> leaving = true; since = asked
      :: leaving && !proposed && AGREED -> proposed = true; outdated = false
      :: proposed -> signedOver = APPLIES; proposed = false; leaving = false
      /* A new version. */
      :: leaving -> leaving = false; outdated = true
      /* A new leader. The last one's record has been applied by now, or never will be. */
      :: leaving -> leaving = false; proposed = false
      :: !fenced -> fenced = true
      :: logged > 0 && now >= askedAt[logged] + TERM && MAY_FREE -> givenAway = true
      fi;
      assert(!givenAway || now >= promisedUntil)
    }
  :: timeout -> break
  od
}
