/*
 * One Kubernetes Job, as JobKeeper keeps it: no pod runs without a lease, and no two attempts run at once.
 *
 * Two controllers act at once, on copies of the Job of any age, and either may be killed after any step. Kubernetes's own
 * Job controller also has an old copy, so it can create a pod after the Job was suspended or deleted.
 *
 * Time is one event, in which a lease that nobody renews runs out. A Job's deadline comes before that: it fails the Job, and
 * has every pod deleted, whether or not that has started.
 */
#define ATTEMPTS 2
#define PODS 2

/* Everything starts at 0. */
#define WAITING 0
#define RUNNING 1
#define STOPPING 2

#define UNASKED 0
#define HELD 1
#define ENDED 2

#define UNBORN 0
#define GATED 1
#define STARTED 2
#define GONE 3

typedef Job { byte version; byte attempt; byte stage; bool deadline; bool over };

Job job;
byte lease[ATTEMPTS];
byte pod[PODS];
byte under[PODS];
bool kubernetes_sees_resumed;
bool expired[ATTEMPTS];  /* A holder knows this by its own clock. */

#define LIVE(p) (pod[p] == GATED || pod[p] == STARTED)
#define COVERED(p) (pod[p] != STARTED || lease[under[p]] == HELD)
#define SAFE (COVERED(0) && COVERED(1) && (pod[0] != STARTED || pod[1] != STARTED || under[0] == under[1]))

#ifdef BLIND_WRITES
#define LATEST true
#else
#define LATEST (seen.version == job.version)
#endif

#ifdef NO_DEADLINE
#define HAS_DEADLINE true
#else
#define HAS_DEADLINE seen.deadline
#endif

#ifdef NO_SECOND_READ
#define STILL_RUNNING true
#else
#define STILL_RUNNING (job.stage == RUNNING && job.attempt == seen.attempt && !job.over)
#endif

#if defined(RELEASES_EARLY)
#define PODS_HAVE_GONE true
#elif defined(IGNORES_GATED_PODS)
#define PODS_HAVE_GONE (pod[0] != STARTED && pod[1] != STARTED)
#else
#define PODS_HAVE_GONE (!LIVE(0) && !LIVE(1))
#endif

inline read() {
    seen.version = job.version; seen.attempt = job.attempt; seen.stage = job.stage;
    seen.deadline = job.deadline; seen.over = job.over
}

inline write(to_attempt, to_stage, with_deadline) {
    if
    :: LATEST && job.version < 12 -> job.version++;
       job.attempt = to_attempt; job.stage = to_stage; job.deadline = with_deadline; read()
    :: else
    fi
}

inline end(which) { lease[which] = ENDED; assert(SAFE) }

active [2] proctype controller() {
    Job seen;
    byte p;
    bool promised;  /* It was told that the lease of seen.attempt is held, which may no longer be so. */
end_loop:
    do
    :: d_step { seen.version != job.version -> promised = promised && seen.attempt == job.attempt; read() }
    :: d_step { promised -> promised = false }  /* Killed, and started again. */
    :: d_step {
           seen.attempt < ATTEMPTS && !promised && lease[seen.attempt] != ENDED ->
           lease[seen.attempt] = HELD; promised = true
       }
    :: d_step { seen.stage == WAITING && promised && !seen.over -> write(seen.attempt, RUNNING, false) }
    :: d_step { seen.stage == RUNNING && promised && !seen.deadline && !seen.over -> write(seen.attempt, RUNNING, true) }
    :: d_step { seen.stage == RUNNING && !seen.over -> write(seen.attempt, STOPPING, false) }

    /* An edit or a rejection. The old query is ended only once the Job has moved on. */
    :: d_step {
           seen.stage == WAITING && seen.attempt < ATTEMPTS - 1 ->
#ifdef CANCELS_FIRST
           end(seen.attempt);
#endif
           p = seen.attempt; write(p + 1, WAITING, false); promised = promised && seen.attempt == p; p = 0
       }
    :: d_step { seen.attempt > 0 && lease[seen.attempt - 1] != ENDED -> end(seen.attempt - 1) }
    :: d_step { seen.stage == WAITING && seen.over && seen.attempt < ATTEMPTS -> end(seen.attempt) }

    /* See a gated pod, read the Job again, and take the gate off, at any later time. */
    :: atomic {
           seen.stage == RUNNING && promised && !seen.over && HAS_DEADLINE && (pod[0] == GATED || pod[1] == GATED) ->
           if :: pod[0] == GATED -> p = 0 :: pod[1] == GATED -> p = 1 fi
       }
       if
       :: !expired[seen.attempt] && STILL_RUNNING ->
          d_step {
              if :: pod[p] == GATED -> pod[p] = STARTED; under[p] = seen.attempt; assert(SAFE) :: else fi;
              p = 0
          }
       :: p = 0
       fi

    /* List the pods, release, and go on to the next attempt, each at any later time. */
    :: (seen.stage == STOPPING || seen.stage == RUNNING && seen.over) && PODS_HAVE_GONE ->
       d_step { end(seen.attempt) }
       if :: d_step { write(seen.attempt + 1, WAITING, false); promised = false } :: skip fi
    od
}

active proctype kubernetes() {
end_loop:
    do
    :: d_step { kubernetes_sees_resumed = (job.stage == RUNNING && !job.over) }
    :: d_step { kubernetes_sees_resumed && pod[0] == UNBORN -> pod[0] = GATED }
    :: d_step { kubernetes_sees_resumed && pod[0] != UNBORN && pod[1] == UNBORN -> pod[1] = GATED }
    :: d_step { LIVE(0) -> pod[0] = GONE; under[0] = 0 }
    :: d_step { LIVE(1) -> pod[1] = GONE; under[1] = 0 }
    :: d_step { !job.over -> job.over = true; job.version++ }

    /* Nobody renews for a whole lease. The pods of a suspended Job have long gone, and so have those past a deadline. */
    :: d_step {
           job.attempt < ATTEMPTS && lease[job.attempt] == HELD ->
           if
           :: job.deadline || job.stage == STOPPING || job.over ->
              pod[0] = (LIVE(0) -> GONE : pod[0]); pod[1] = (LIVE(1) -> GONE : pod[1]);
              job.over = job.over || job.deadline; job.version++
           :: else
           fi;
           expired[job.attempt] = true;
           end(job.attempt)
       }
    od
}
