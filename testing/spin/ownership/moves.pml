/* One resource moves from its owner to an heir, while a third cell borrows it. Either of the first two may be lost.
 * Only committed state is modelled: loans.pml covers what a crash undoes. A report may arrive at any later time, or never.
 * It holds if no state is overbooked, and the heir ends up with all of the resource. */
#ifndef CAPACITY
#define CAPACITY 2
#endif
#define OWNER 0
#define BORROWER 1
#define EVERYTHING 100

byte work = 4;               /* admissions and grants left, so that every run ends */
bool moved[2], heirMoved;    /* who has logged the move */
bool lost[2], fenced[2], outwaited[2];
byte reserved[2];            /* under the old index. A lost cell's is what its holders still run. */
byte lent, loan;             /* what the owner counts as out, and what the borrower holds */
byte sent[2] = EVERYTHING, heard[2] = EVERYTHING;
byte withheld = EVERYTHING, heirs;

#ifdef BUG_OMIT_LOANS
#define USE(c) reserved[c]
#else
#define USE(c) (reserved[c] + (c == OWNER -> lent : 0))
#endif
#ifdef BUG_REPORT_BEFORE_LOGGING
#define REPORTS(c) true
#else
#define REPORTS(c) moved[c]
#endif
#ifdef BUG_LEND_ON
#define LENDS true
#else
#define LENDS !moved[OWNER]
#endif
#ifdef BUG_NO_WAIT
#define OVER(c) true
#else
#define OVER(c) (reserved[c] == 0)
#endif
#define SHARE(c) (outwaited[c] -> 0 : heard[c])
#ifdef BUG_FORGET_BORROWERS
#define BY_ALL SHARE(OWNER)
#else
#define BY_ALL (SHARE(OWNER) + SHARE(BORROWER))
#endif

inline eitherCell(c) {
  if
  :: !moved[c] && !lost[c] -> moved[c] = true
  :: reserved[c] > 0 -> reserved[c]--
  :: !lost[c] && REPORTS(c) && sent[c] != USE(c) -> sent[c] = USE(c)
  :: heirMoved && !fenced[c] && heard[c] != sent[c] -> heard[c] = sent[c]
  :: !lost[c] && work > 0 -> lost[c] = true
  :: lost[c] && !fenced[c] -> fenced[c] = true
  :: fenced[c] && !outwaited[c] && OVER(c) -> outwaited[c] = true
  fi
}

active proctype cells() {
  do
  :: atomic {
      if
      :: eitherCell(OWNER)
      :: eitherCell(BORROWER)
      :: work > 0 -> work--
      :: work > 0 && !lost[OWNER] && !moved[OWNER] && reserved[OWNER] + lent < CAPACITY -> work--; reserved[OWNER]++
      :: work > 0 && !lost[OWNER] && LENDS && reserved[OWNER] + lent < CAPACITY -> work--; lent++; loan++
      :: work > 0 && !lost[BORROWER] && !moved[BORROWER] && reserved[BORROWER] < loan -> work--; reserved[BORROWER]++
      :: loan > reserved[BORROWER] -> loan--   /* returned, or lapsed */
      :: !lost[OWNER] && lent > loan -> lent--
      :: !heirMoved -> heirMoved = true
      :: heard[OWNER] < withheld -> withheld = heard[OWNER]
      :: heirMoved && fenced[OWNER] && BY_ALL < withheld -> withheld = BY_ALL
      :: withheld + heirs < CAPACITY -> heirs++
      fi;
      assert(reserved[OWNER] + reserved[BORROWER] + heirs <= CAPACITY)
    }
  :: timeout -> assert(heirs == CAPACITY); break
  od
}
