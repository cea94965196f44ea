# AC12. A rigid job is admitted on spare that it will never be given

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.** preemption.md (F17): with no spare, rigid work waits until `max_wait_s`, and is then `no_capacity`.

**Steps.** One tenant's long preemptible query runs on all 100 cores, and can slow. Another tenant submits a short rigid job of 90 cores and a GPU, with `max_wait_s: 600`. With `weights`, both have weight 1 and the job has 60 cores.

**Expected** that it starts, or waits in line. **Got** `admit` at once, and speed 0 for as long as it was watched (40 s), while it holds its GPU. By the manual, a client reports that as preempted after 30 s, so its wait of 600 s is lost.

2 of 2 runs, one with `weights`, and both by hand. Control (40 cores): it starts.

**Cause.** `UnpricedRoom.atRank` gives the best rank all the spare. At the site, `Spare.Share.offer` first leaves other tenants their fair parts, which with weights are everything.

**Cure.** Take the other tenants' fair parts off `byRank`. By reading, a deadline on spare alone is judged the same way, and gives up its wait for a floor too early.
