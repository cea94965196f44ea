# RD4. A cut just after an admission leaves its cores with work on spare

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** It breaks F8 (deadlines.md): within 3 s of an admission no other holder is allowed what it reserved, "even an unreachable holder". The manual excepts only a lost leader.

**Steps** (`cut_after_an_admission.py`). Batch work has 99 of a site's 100 cores on spare, and asks the site's own agent. A small query, and some milliseconds later one of 99 cores, are admitted there.
As soon as the answer has come, the site is cut off. The leader stays.

**Expected:** speed 0 within 3 s. **Got:** speed 1 for as long as the script watched, 21 s. By the code it lasts until the cut or the batch's lease ends. It is a race, which 3 of 3 runs won, at tries 14, 10 and 19. The script makes up to 60. The control, which cuts a second later, had 0 of 15.

**Cause.** `ReservationReports.take` gives a probe no report within 25 ms of the last one. The admission needs only that probe's echo, and the report waits for the next sweep, up to 100 ms later.
An only agent then shares on for ever by its last figures (`AgentDuty.servesUntil`). journal/spare-sites.md admits the gap for a leader that dies, and says that it "only delays a take-back".

**Cure to try.** Let a probe prove a site for a booking only if it carried a report with that booking, where any query wants spare there. Then a probe's wait is at most 25 ms longer.
