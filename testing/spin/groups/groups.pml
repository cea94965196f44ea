/*
 * A holder renews its leases as a group. It states the group's members by numbered changes, and the answer names those
 * that it did not renew. Answers are lost, old requests arrive late, others end or renew the leases, and leaders change.
 * Lease 0 rests on a loan, whose term may run out. Sets of leases are bit masks, and times count down.
 *
 * It checks that:
 *   - a request extends only leases that the holder kept when it made that request, so a forgotten one expires;
 *   - a request never extends anything once a later round of its group has been applied;
 *   - an answer promises only leases that are held, and for no longer than the ledger and the loan keep them.
 *
 * LOAN and LATE add the loan and the late requests. With NAMES=2, a holder whose group has ended starts another. Two holders
 * each break one rule: an IMPATIENT one moves on with no answer, and a FICKLE one changes a round that it repeats.
 *
 * An answer is heard at once or never. A late one promises no more, since a promise counts from the request.
 */
#ifndef N
#define N 2
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef NAMES
#define NAMES 1
#endif
#define LEASE 2
#define TERM 3
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) & BIT(i)) != 0)
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))

/* KEPT is a ghost: what the holder kept when it made the request. */
typedef Request { byte name; byte round; byte add; byte drop; byte kept }

/* The ledger. A member has no time of its own. A group with round 0 does not exist. */
byte admitted, held, left[N], term = TERM;
byte round[2], changes[2], members[2], gone[2], groupLeft[2];

/* The leader: by group, whether it knows which members rest on a short term, and those members. */
bool knows[2];
byte suspects[2];

/* The holder. A request with round 0 is none. */
byte kept, stated, untold, name, answered, promised[N];
Request open, late;

hidden byte i, g, listed, named, fresh, ok;

inline leaveGroup(lease, from) {
#ifndef LEAVES_WITH_OLD_TIME
  left[lease] = groupLeft[from];
#else
  left[lease] = 1;
#endif
  members[from] = members[from] & ~BIT(lease)
}

/* Whatever else happens to a member takes it out of its group, which names it until the holder drops it. */
inline eject(lease) {
  for (g : 0 .. NAMES - 1) {
    if
    :: HAS(members[g], lease) -> leaveGroup(lease, g); gone[g] = gone[g] | BIT(lease)
    :: else
    fi
  }
}

inline dissolve(which) {
  for (i : 0 .. N - 1) {
    if
    :: HAS(members[which], i) -> leaveGroup(i, which)
    :: else
    fi
  }
  round[which] = 0; changes[which] = 0; gone[which] = 0; groupLeft[which] = 0
}

inline end(lease) { eject(lease); held = held & ~BIT(lease); left[lease] = 0 }

inline change(r) {
  for (i : 0 .. N - 1) {
    if
    :: HAS(r.drop & members[r.name], i) -> leaveGroup(i, r.name)
    :: else
    fi;
    if
    :: HAS(r.add & held, i) -> eject(i); left[i] = 0; members[r.name] = members[r.name] | BIT(i)
    :: else
    fi
  }
  gone[r.name] = ((gone[r.name] & ~r.drop) | r.add) & ~members[r.name];
  round[r.name] = r.round;
  changes[r.name] = r.add * 8 + r.drop
}

/* Sets ok, and listed to what was not renewed. */
inline apply(r) {
#ifdef SKIPS_ROUNDS
  fresh = r.round > round[r.name];
#elif defined(TAKES_OLD_ROUNDS)
  fresh = r.round <= round[r.name] + 1 && r.round != round[r.name];
#else
  fresh = r.round == round[r.name] + 1;
#endif
#ifdef TRUSTS_REPEATS
  ok = fresh || r.round == round[r.name];
#else
  ok = fresh || (r.round == round[r.name] && changes[r.name] == r.add * 8 + r.drop);
#endif
  if
  :: ok ->
    assert(r.round >= round[r.name]);
    if
    :: fresh -> change(r)
    :: else
    fi;
    groupLeft[r.name] = LEASE;
    assert((members[r.name] & ~r.kept) == 0);

    /* The leader looks at all members only if it does not know the suspects, and otherwise at those that were added. */
#ifdef REPEATS_NAME_NOBODY
    named = (knows[r.name] && r.round > 1 -> (fresh -> r.add : 0) : 255);
#else
    named = (knows[r.name] && r.round > 1 -> r.add : 255);
#endif
    suspects[r.name] = (term < LEASE -> (suspects[r.name] & ~r.drop) | (named & members[r.name] & 1) : 0);
#ifdef LOAN
    knows[r.name] = true;
#endif
#ifdef IGNORES_TERMS
    listed = gone[r.name];
#else
    listed = gone[r.name] | suspects[r.name];
#endif
#ifdef NAMES_ONCE
    gone[r.name] = 0;
#endif
    if
    :: COUNT(gone[r.name]) >= COUNT(members[r.name]) -> dissolve(r.name)
    :: else
    fi
  :: else
  fi
}

inline clear(r) { r.name = 0; r.round = 0; r.add = 0; r.drop = 0; r.kept = 0 }

inline hear() {
  if
  :: ok ->
    for (i : 0 .. N - 1) {
      if
      :: HAS(stated & kept & ~listed, i) -> assert(HAS(held, i)); promised[i] = LEASE
      :: else
      fi
    }
    untold = listed & stated;
    answered = open.round
  :: else -> name++; answered = 0; stated = 0; untold = 0
  fi;
  clear(open)
}

/* What was not renewed is dropped, and may be added again in the same round. */
inline ask(next) {
  open.name = name;
  open.round = next;
  open.drop = (stated & ~kept) | untold;
  open.add = kept & (~stated | untold);
  open.kept = kept;
  stated = kept;
  untold = 0
}

inline tick() {
  for (i : 0 .. N - 1) { promised[i] = (promised[i] > 0 -> promised[i] - 1 : 0) }
  for (g : 0 .. NAMES - 1) { groupLeft[g] = (groupLeft[g] > 0 -> groupLeft[g] - 1 : 0) }
  for (i : 0 .. N - 1) { left[i] = (left[i] > 0 -> left[i] - 1 : 0) }
  if :: round[0] > 0 && groupLeft[0] == 0 -> dissolve(0) :: else fi;
  if :: round[1] > 0 && groupLeft[1] == 0 -> dissolve(1) :: else fi;
#ifdef LOAN
  term = (term > 0 -> term - 1 : 0);
#endif
#ifndef KEEPS_OLD_SUSPECTS
  if :: term == LEASE - 1 -> knows[0] = false; knows[1] = false :: else fi;
#endif
  for (i : 0 .. N - 1) {
    if
    :: HAS(held, i) && ((left[i] == 0 && !HAS(members[0] | members[1], i)) || (i == 0 && term == 0)) ->
      assert(promised[i] == 0);
      end(i)
    :: else
    fi
  }
}

#ifdef JOINS_AT_ADMISSION
#define ENROL(lease) if :: name < NAMES && round[name] > 0 -> left[lease] = 0; members[name] = members[name] | BIT(lease) :: else fi
#else
#define ENROL(lease) skip
#endif

#define ADMIT(lease) admitted = admitted | BIT(lease); held = held | BIT(lease); left[lease] = LEASE; ENROL(lease)
#define MAY_ADMIT(lease) !HAS(admitted, lease) && (lease > 0 || term >= LEASE)

/* The holder hears of an admission or does not. It forgets the lease. Another caller ends it, or renews it. */
#define ABOUT(lease) \
  :: d_step { MAY_ADMIT(lease) -> ADMIT(lease); kept = kept | BIT(lease); promised[lease] = LEASE } \
  :: d_step { MAY_ADMIT(lease) -> ADMIT(lease) } \
  :: d_step { HAS(kept, lease) -> kept = kept & ~BIT(lease) } \
  :: d_step { HAS(held, lease) -> end(lease) } \
  :: d_step { HAS(held, lease) -> eject(lease); left[lease] = LEASE }

active proctype world() {
  do
  ABOUT(0)
  ABOUT(1)
#if N > 2
  ABOUT(2)
#endif
  :: d_step { open.round == 0 && answered < ROUNDS && name < NAMES -> ask(answered + 1) }
#ifdef IMPATIENT
  :: d_step { open.round > 0 && open.round < ROUNDS -> ask(open.round + 1) }
#endif
#ifdef FICKLE
  :: d_step { open.round > 1 -> open.drop = open.drop | (stated & ~kept); stated = stated & kept;
              open.add = open.add & kept; open.kept = stated }
#endif
  :: d_step { open.round > 0 -> apply(open); hear() }
  :: d_step { open.round > 0 -> apply(open) }
#ifdef LATE
  :: d_step { open.round > 0 -> late.name = open.name; late.round = open.round; late.add = open.add;
              late.drop = open.drop; late.kept = open.kept }
  :: d_step { late.round > 0 -> apply(late) }
#endif
  :: d_step { true -> tick(); skip }
  :: d_step { term > 0 -> term = TERM }
  /* The ledger may forget a group at any time. */
  :: d_step { round[0] > 0 -> dissolve(0) }
  :: d_step { true -> knows[0] = false; knows[1] = false; suspects[0] = 0; suspects[1] = 0 }
  od
}
