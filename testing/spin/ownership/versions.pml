/* A site is added while cells are lost and fenced, and one of its IDs is sent to any cell, by a node with any version.
 * It holds if a number names one configuration, and at most one cell decides the ID. */
#define CELLS 3
#ifndef EDITS
#define EDITS 2
#endif
#define RANGE 10
#define NOWHERE 9

byte version[CELLS] = 1, home[CELLS] = NOWHERE;
bool lost[CELLS], settled[CELLS];
byte fenced[CELLS];                 /* a bit for each cell that this one has fenced */
byte heardVersion[CELLS * CELLS], heardFenced[CELLS * CELLS];
byte meaning[CELLS * RANGE] = 255;  /* by version, the site's home */
byte edits = EDITS, decider = NOWHERE;

#define HAS_FENCED(c, o) (fenced[c] & (1 << o))
#define OTHER(c, n) ((c + n) % CELLS)
#define BOTH(test, c) (test(c, OTHER(c, 1)) && test(c, OTHER(c, 2)))
#define FOLLOWS(c, o) (HAS_FENCED(c, o) || (heardFenced[c * CELLS + o] & fenced[c]) == fenced[c] && heardVersion[c * CELLS + o] <= version[c])
#define HAS_MINE(c, o) (HAS_FENCED(c, o) || heardVersion[c * CELLS + o] == version[c])
#ifdef BUG_SUCCEED_AT_ONCE
#define AMENDS(c) ((fenced[c] & ((1 << c) - 1)) == (1 << c) - 1)
#else
#define AMENDS(c) (c == 0 || (fenced[c] & ((1 << c) - 1)) == (1 << c) - 1 && BOTH(FOLLOWS, c))
#endif
#ifdef BUG_NUMBER_ON
#define NEXT(c) (version[c] + 1)
#else
#define NEXT(c) ((version[c] > c * RANGE -> version[c] : c * RANGE) + 1)
#endif
#if defined BUG_DECIDE_AT_ONCE
#define DECIDES(c) (home[c] == c)
#elif defined BUG_TRUST_THE_SENDER
#define DECIDES(c) (settled[c] && (home[0] == c || home[1] == c || home[2] == c))
#else
#define DECIDES(c) (settled[c] && home[c] == c)
#endif

inline hear(c, o) {
  !lost[o] && !HAS_FENCED(c, o) ->
  heardVersion[c * CELLS + o] = version[o];
  heardFenced[c * CELLS + o] = fenced[o];
  fenced[c] = fenced[c] | fenced[o];
  if
  :: version[o] > version[c] -> assert(home[c] == NOWHERE || home[c] == home[o]); version[c] = version[o]; home[c] = home[o]
  :: true /* the configuration follows in a later message */
  fi
}

active [CELLS] proctype cell() {
  end: do
  :: atomic {
      !lost[_pid] ->
      if
      :: edits > 0 && AMENDS(_pid) ->
        edits--;
        version[_pid] = NEXT(_pid);
        if
        :: home[_pid] == NOWHERE && !HAS_FENCED(_pid, 0) -> home[_pid] = 0
        :: home[_pid] == NOWHERE && !HAS_FENCED(_pid, 1) -> home[_pid] = 1
        :: home[_pid] == NOWHERE -> home[_pid] = 2
        :: true
        fi;
        assert(meaning[version[_pid]] == 255 || meaning[version[_pid]] == home[_pid]);
        meaning[version[_pid]] = home[_pid]
      :: hear(_pid, OTHER(_pid, 1))
      :: hear(_pid, OTHER(_pid, 2))
      :: lost[OTHER(_pid, 1)] -> fenced[_pid] = fenced[_pid] | (1 << OTHER(_pid, 1))
      :: lost[OTHER(_pid, 2)] -> fenced[_pid] = fenced[_pid] | (1 << OTHER(_pid, 2))
      :: home[_pid] != NOWHERE && BOTH(HAS_MINE, _pid) -> settled[_pid] = true
      :: DECIDES(_pid) -> assert(decider == NOWHERE || decider == _pid); decider = _pid
      :: lost[_pid] = true
      fi
    }
  od
}
