# MA27. A busy cell takes 12 s to recover from the loss of its leader

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

At 70% of the peak, waits are normal only after 5 to 14 s, with 33,000 answers of 429, where a decision is promised within 2 s. One `busy-site` run did not recover within 12 s. One mere move of the lead gave a p99 of 12 s, which was not traced.

**Where it was admitted.** `README.md`, `docs/performance.md`, `journal/ready-to-lead.md`, `journal/where-the-time-goes.md`, `journal/overload.md`, `journal/cold-code.md`

**The code.** Code not traced. `runtime/server/src/main/java/dev/tollgate/server/routing/Throttle.java`, and a successor's cold code.

**It takes** an ordinary fault.

**A cure to try.** Trace one move under load first. Then try the early answer to batches in MA28.
