# KN27. After one move, the old owner's loss ends other cells' leases

Status: fixed

Another cell's query runs at a site. The site moves, and its old owner stops, and is not fenced within 85 s. The lease ends, though its own cell and the site's present owner are up.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** The lease still rested on the old owner's term, since that cell's write-off would tell the heir to free the room. It is the rest of [CE6](bug-CE6-retired-cell-ends-queries.md). [NEW218](bug-NEW218-earlier-heir-ends-leases.md) is the same after two moves.

**Fix.** At feature level 4 the borrower signs the loan over (`SignOvers`). Once the present owner has granted a term that lists the closed index, it asks each former owner for a term whose lapse frees none of it. When all have granted that, it logs `Entry.SignOver`, and needs only the present owner.

- The borrower tells the lender its longest lease there, which is how long the lender waits after a fence. A replacement that is longer still needs the lender's pin, and is renewed 90 s at a time without it.
- The lender no longer writes that loan off. It gossips the amount, and the heir takes it off by its own record of the borrower's term (`Handover`).
- A standing share stays one.
- If the present owner is fenced and has no heir yet, the lender's terms stand in.

**Test.** `LostPartiesTest`: leases outlive the old owner of a site or quota, an old owner that returns frees nothing, and a lost or fenced borrower's room is back when its lease ends and no sooner.
`testing/spin/loans/sign_over.pml` holds, and rejects five planted bugs.

**Cost.** A new record, and a new field in requests for terms. If the borrower and the present owner are both lost, the room waits for the borrower's return or fence, as it does where nothing has moved. The old owner could free it before.
An old owner that is lost before the move is complete, which takes about a second, must still be fenced within 85 s.

**What failed.** The first version signed a loan over before every cell had the move. In 2 of 500 seeds of the simulation, a lender then never took its loan back.
The second left a fenced borrower's loan to the heir alone. If that was lost too, the simulation found the same.

**Weighed.** A pin without an end at the lender needs no new field, but a fence frees such a pin after 60 s, while a long lease may run. Moving the lease to the new index would need a loan beyond the capacity at a full site.

**Cost in formats.** From level 4, gossip lists the loans that are signed over.
