/* A borrower's new leader takes over the rest of its predecessor's term, by the clock of an agent that both have read.
 * Every step may be delayed for any time. Clock rates are left to the simulation.
 * It holds if the new leader never counts on more of the term than the owner gives. */
#define TERM 3
#define END 7
#define NONE 100

short now, agentStart;         /* an agent's clock shows now - agentStart */
byte agentRun;
short askedAt = NONE, loggedReading = NONE;
byte loggedRun;
short probedAt = NONE, echo = NONE;
byte echoRun;
bool inherited;

#ifdef BUG_READ_AFTER_ASKING
#define MAY_READ true
#else
#define MAY_READ (askedAt == NONE)
#endif
#ifdef BUG_ANY_RUN
#define SAME_CLOCK true
#else
#define SAME_CLOCK (echoRun == loggedRun)
#endif
#ifdef BUG_COUNT_FROM_ECHO
#define READ_NO_SOONER_THAN now
#else
#define READ_NO_SOONER_THAN probedAt
#endif

active proctype cells() {
  do
  :: atomic {
      if
      :: now < END -> now++
      :: agentRun < 2 -> agentRun++; agentStart = now
      :: probedAt == NONE && MAY_READ && loggedReading == NONE -> loggedReading = now - agentStart; loggedRun = agentRun
      :: askedAt == NONE -> askedAt = now   /* the owner may lapse the loan from askedAt + TERM on */
      :: askedAt != NONE && loggedReading != NONE && probedAt == NONE -> probedAt = now
      :: probedAt != NONE && echo == NONE -> echo = now - agentStart; echoRun = agentRun
      :: echo != NONE && !inherited && SAME_CLOCK && echo >= loggedReading ->
         inherited = true;
         assert(READ_NO_SOONER_THAN - (echo - loggedReading) + TERM <= askedAt + TERM)
      fi
    }
  :: timeout -> break
  od
}
