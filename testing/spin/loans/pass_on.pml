/* A lease on a retired owner's loan moves on to the terms of the resource's heir. The former owner grants terms until the
 * loan is kept. The borrower then gets a term from the heir, logs pass_on, and lists the closed index and its pin from then on.
 * Requests and grants may be lost, or late by any time. Clock rates, and the lapse's way back, are left to terms.pml.
 * It holds if neither the heir nor the borrower ends the lease within a time that its holder was promised. */
#define TERM 2
#ifndef LONG_LEASE
#define LONG_LEASE 3
#endif
#define END (LONG_LEASE + 1)

typedef Request {
  byte number;      /* 0 for none */
  byte askedAt;
  bool afterKeep;
  bool lists;       /* the closed index */
  byte pinnedUntil
}

byte now, promisedUntil;
byte deadline;                  /* of the lease, in the borrower's log */
byte formerCover;               /* how far the former owner's term or pin reaches */
bool kept, passedOn, ended;
Request asked, logged, granted; /* the borrower's latest, the heir's record, and what the borrower has heard of that */
byte loggedAt;

inline copy(to, from) {
  to.number = from.number; to.askedAt = from.askedAt; to.afterKeep = from.afterKeep;
  to.lists = from.lists; to.pinnedUntil = from.pinnedUntil
}

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

#ifdef BUG_LIST_AT_ONCE
#define LISTS true
#else
#define LISTS passedOn
#endif
#ifdef BUG_LIST_WITHOUT_PIN
#define PIN 0
#else
#define PIN (LISTS -> deadline : 0)
#endif
#ifdef BUG_ANY_TERM_WILL_DO
#define HAS_FRESH_TERM (granted.number > 0)
#else
#define HAS_FRESH_TERM granted.afterKeep
#endif
#ifdef BUG_FREE_UNLISTED
#define HEIR_COUNTS_IT true
#else
#define HEIR_COUNTS_IT logged.lists
#endif
#ifdef BUG_KEEP_WITHOUT_TERM
#define COVER (passedOn -> heirCover : (kept -> deadline : formerCover))
#else
#define COVER (passedOn -> heirCover : formerCover)
#endif
#define heirCover MAX(granted.askedAt + TERM, granted.pinnedUntil)

byte pinned;                    /* how far the borrower has logged that the lease is pinned */

active proctype cells() {
  do
  :: atomic {
      if
      :: now < END -> now++
      :: !kept && !ended -> formerCover = MAX(formerCover, now + TERM)
      :: !kept && !ended && deadline > now + TERM -> formerCover = deadline; pinned = deadline
      :: !kept && now < formerCover -> kept = true
      :: !ended && (deadline == 0 || now < deadline) -> deadline = now + LONG_LEASE
      :: passedOn && !ended && granted.pinnedUntil > pinned -> pinned = granted.pinnedUntil
      :: !ended && deadline > 0 && (!passedOn || pinned >= granted.pinnedUntil) ->
         promisedUntil = MAX(promisedUntil, MIN(deadline, COVER))
      :: asked.number < 3 ->
         asked.number++; asked.askedAt = now; asked.afterKeep = kept; asked.lists = LISTS; asked.pinnedUntil = PIN
      :: asked.number > logged.number -> copy(logged, asked); loggedAt = now
      :: logged.number > granted.number -> copy(granted, logged)
      :: kept && !passedOn && HAS_FRESH_TERM -> passedOn = true
      /* The heir writes the term off, and gives the room away. */
      :: logged.number > 0 && HEIR_COUNTS_IT && now >= loggedAt + TERM && now >= logged.pinnedUntil ->
         assert(now >= promisedUntil); break
      /* The borrower's own term is over. */
      :: passedOn && !ended && now >= granted.askedAt + TERM && now >= pinned ->
         assert(now >= promisedUntil); ended = true
      fi
    }
  :: timeout -> break
  od
}
