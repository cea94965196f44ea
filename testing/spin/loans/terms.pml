/*
 * Loans that lapse, for one resource and one borrower, in whole steps of time. Each lease holds one unit. What a cell
 * tells is committed, as loans.pml shows that it must be, so a record is one step here. Either cell's lease time may
 * stand still, the borrower may change its leader, and any message may come late, twice or never.
 *
 * Checked: what holders were promised is still out with the borrower, no lease expires within its promise, and the
 * borrower's reservations stay within its loan.
 *
 * Defining one of the BUG_ names below breaks the protocol in one place.
 */

#define LEASES 2
#define TERM 2
#define SHORT 1 /* The longest promise that may rest on a standing share. */
#define LONG 4
#ifndef HORIZON
#define HORIZON 4
#endif
#ifndef ASKS
#define ASKS 2
#endif
#ifndef MOST_LENT
#define MOST_LENT 2
#endif
#ifndef SHARE /* 1 for a quota. */
#define SHARE 0
#endif
#ifndef EARLY /* 1 lets the first lease be pinned while it is only booked. */
#define EARLY 0
#endif
#define NONE 255
#define MAX(x, y) ((x) > (y) -> (x) : (y))
#define MIN(x, y) ((x) < (y) -> (x) : (y))

mtype = { Unused, Booked, Held, Ended };

/* `promised` is in real time, and the rest in the borrower's lease time. */
typedef Lease { mtype state = Unused; byte deadline, pinned, promised; bool onShare };
typedef Ask { byte sentAt, clock, epoch, pin[LEASES]; bool logged };
typedef Lapse { byte lent, returned, upTo };

byte now;
Lease lease[LEASES];
Ask ask[ASKS];
Lapse lapse[ASKS * 2 + 1];

/* The borrower's ledger, and what only its present leader knows. */
byte clock, lent, returned, epoch, share;
byte asked, firstOfLeader, granted = NONE, grantedSince, firstOfBooking;

/* The owner's ledger. `silence` is its lease time since it logged `latest`. */
byte ownerLent, ownerReturned, ownerEpoch, latest = NONE, silence;
bool lapsed;

hidden byte i, keep, cover;

#define HELD(l) (lease[l].state == Held)
#define RESERVED (HELD(0) + HELD(1))
#define ON_SHARE ((HELD(0) && lease[0].onShare) + (HELD(1) && lease[1].onShare))
#define RELIED_ON ((lease[0].promised > now) + (lease[1].promised > now))
#define UP_TO (ask[latest].clock + silence)
#define KEPT (SHARE + (ask[latest].pin[0] > UP_TO) + (ask[latest].pin[1] > UP_TO))

inline expire(l) {
    assert(lease[l].promised <= now);
    finish(l)
}

inline finish(l) {
    lease[l].state = Ended;
    lease[l].deadline = 0;
    lease[l].pinned = 0;
    lease[l].promised = 0;
    lease[l].onShare = false
}

inline extend(l, length) {
    lease[l].state = Held;
    lease[l].deadline = MAX(lease[l].deadline, clock + length);
#ifdef BUG_SHARE_WITHOUT_LIMIT
    lease[l].onShare = share > 0
#else
    lease[l].onShare = lease[l].onShare || ON_SHARE < share
#endif
}

/* EarlyPins: from now on, every request pins the booking until the end that its lease is expected to have. */
inline book() {
    lease[0].state = Booked;
    lease[0].deadline = clock + LONG;
    firstOfBooking = asked
}

inline dropBooking() {
    if
    :: lease[0].state == Booked -> lease[0].state = Unused; lease[0].deadline = 0; firstOfBooking = asked
    :: else
    fi
}

/* The admission and its pin are logged together. The lease may end later than was expected. */
inline admitBooking() {
    keep = lease[0].deadline;
    extend(0, LONG);
#ifdef BUG_PIN_TO_THE_REAL_END
    keep = lease[0].deadline;
#endif
#ifdef BUG_PIN_ON_AN_EARLIER_TERM
    lease[0].pinned = (granted != NONE -> keep : 0)
#else
    lease[0].pinned = (granted != NONE && granted >= firstOfBooking -> keep : 0)
#endif
}

/* Promises.cover: no more than the owner has logged, counted from when this leader asked. */
inline answer(l) {
    if
    :: granted == NONE -> cover = 0
#ifdef BUG_PROMISE_WITHOUT_PIN
    :: else -> cover = NONE
#else
    :: else -> cover = grantedSince + MAX(TERM, lease[l].pinned - ask[granted].clock)
#endif
    fi;
    cover = (lease[l].onShare -> MAX(cover, now + SHORT) : cover);
    lease[l].promised = MAX(lease[l].promised, MIN(cover, now + lease[l].deadline - clock))
}

inline send() {
    ask[asked].sentAt = now;
    ask[asked].clock = clock;
    ask[asked].epoch = epoch;
    for (i : 0 .. LEASES - 1) {
        ask[asked].pin[i] = (lease[i].deadline > clock + TERM -> lease[i].deadline : 0)
    }
    asked++
}

inline hearGrant(a) {
    granted = a;
#ifdef BUG_COUNT_FROM_GRANT
    grantedSince = now;
#else
    grantedSince = ask[a].sentAt;
#endif
    share = SHARE
}

inline writeOff() {
#ifdef BUG_FORGET_PINS
    keep = SHARE;
#else
    keep = KEPT;
#endif
    ownerReturned = ownerLent - keep;
    ownerEpoch++;
    lapsed = true;
    lapse[ownerEpoch].lent = ownerLent;
    lapse[ownerEpoch].returned = ownerReturned;
    lapse[ownerEpoch].upTo = UP_TO
}

inline hearLapse(e) {
    epoch = e;
    lent = MAX(lent, lapse[e].lent);
    returned = MAX(returned, lapse[e].returned);
    for (i : 0 .. LEASES - 1) {
        if
#ifdef BUG_EXPIRE_PINNED
        :: HELD(i) && !lease[i].onShare -> expire(i)
#elif defined(BUG_TRUST_DEADLINE)
        :: HELD(i) && !lease[i].onShare && lease[i].deadline <= lapse[e].upTo -> expire(i)
#else
        :: HELD(i) && !lease[i].onShare && lease[i].pinned <= lapse[e].upTo -> expire(i)
#endif
        :: else
        fi
    }
    skip
}

inline pass(borrowerTick, ownerTick) {
    now++;
    clock = clock + borrowerTick;
    silence = (latest == NONE -> 0 : silence + ownerTick);
    for (i : 0 .. LEASES - 1) {
        lease[i].promised = (lease[i].promised > now -> lease[i].promised : 0);
        if
        :: HELD(i) && lease[i].deadline <= clock -> expire(i)
        :: else
        fi
    }
    skip
}

#ifdef BUG_ASKS_IN_ANY_ORDER
#define IN_ORDER(a) (a != latest)
#else
#define IN_ORDER(a) (latest == NONE || a > latest)
#endif

#ifdef BUG_IGNORE_EPOCH
#define IN_EPOCH(a) true
#else
#define IN_EPOCH(a) (ask[a].epoch == ownerEpoch)
#endif

#ifdef BUG_GRANT_UNLOGGED
#define GRANTED(a) (a < asked)
#else
#define GRANTED(a) ask[a].logged
#endif

#define STEP(guard, action) :: d_step { guard -> action; \
    assert(RELIED_ON <= ownerLent - ownerReturned && RESERVED <= lent - returned) }

/* An admission may commit at any time, since its leader may have stalled after it last looked at the term. */
#define LIFE(l) \
    STEP(lease[l].state == Unused && RESERVED < lent - returned && (l == 0 || lease[0].state != Unused), extend(l, SHORT)) \
    STEP(HELD(l), extend(l, SHORT)) \
    STEP(HELD(l), extend(l, LONG)) \
    STEP(HELD(l), answer(l)) \
    STEP(HELD(l) && granted != NONE && (l > 0 || granted >= firstOfBooking), lease[l].pinned = MAX(lease[l].pinned, ask[granted].pin[l])) \
    STEP(HELD(l), finish(l))

#define NEWS(a) \
    STEP(a < asked && IN_ORDER(a) && IN_EPOCH(a), ask[a].logged = true; latest = a; silence = 0; lapsed = false) \
    STEP(a < asked && GRANTED(a) && a >= firstOfLeader && (granted == NONE || a > granted), hearGrant(a))

#define LAPSE(e) STEP(e <= ownerEpoch && e > epoch, hearLapse(e))

active proctype cluster() {
end:
    do
    LIFE(0) LIFE(1)
#if EARLY
    STEP(lease[0].state == Unused, book())
    STEP(lease[0].state == Booked, dropBooking())
    STEP(lease[0].state == Booked && RESERVED < lent - returned, admitBooking())
#endif
    NEWS(0) NEWS(1) NEWS(2)
    LAPSE(1) LAPSE(2) LAPSE(3)
    STEP(asked < ASKS, send())
    STEP(firstOfLeader < asked, firstOfLeader = asked; granted = NONE; grantedSince = 0; dropBooking())
    STEP(ownerLent < MOST_LENT && ownerLent - ownerReturned < LEASES && !lapsed, ownerLent++)
    STEP(lent < ownerLent, lent++)
    STEP(RESERVED < lent - returned, returned++)
    STEP(ownerReturned < returned, ownerReturned++)
    STEP(latest != NONE && silence >= TERM && ownerLent - ownerReturned > KEPT, writeOff())
    STEP(now < HORIZON, pass(1, 1))
    STEP(now < HORIZON, pass(0, 1))
    STEP(now < HORIZON, pass(1, 0))
    STEP(now < HORIZON, pass(0, 0))
#ifdef BUG_FAST_OWNER
    STEP(now < HORIZON, pass(1, 2))
#endif
    od
}
