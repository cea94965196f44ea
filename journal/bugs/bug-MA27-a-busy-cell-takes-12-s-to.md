# MA27. A busy cell takes 12 s to recover from the loss of its leader

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

At 70% of the peak, waits are normal only after 5 to 14 s, with 33,000 answers of 429, where a decision is promised within 2 s. One `busy-site` run did not recover within 12 s. One mere move of the lead gave a p99 of 12 s, which was not traced.

**Where it was admitted.** `README.md`, `docs/performance.md`, `journal/ready-to-lead.md`, `journal/where-the-time-goes.md`, `journal/overload.md`, `journal/cold-code.md`

**Traced** in [a leader's loss](../a-leaders-loss.md), which removed five causes. At 38 sites a loss now takes 4 to 5 s, and a hand-over about 2. At 300 sites [it still takes over 15 s](../where-the-time-goes.md#a-leaders-loss), since the successor's machine is full.

**It takes** an ordinary fault.

**A cure to try.** Compile a leader's Raft and socket code on followers before it is needed, and take the clients' traffic off the agent beside a new leader.
