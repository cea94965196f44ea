# RE6. A resume that the client refuses still ends the running holder

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.**

- **Promise.** K25: a client that does not follow speeds "cannot `resume` a query whose floor is under 1".
- **Steps.** One Python client runs a preemptible query. Another, without `follow_speeds`, calls `resume`. `refused_resume.py`
- **Expected** a refusal that changes nothing. **Got** `Refused(400)`, but the first holder gets `LeaseLost`, and the lease expires with no holder.
- **Repeats.** 3 of 3. With no such call, the holder runs on.
- **Cause.** `Holders.resume` in `_holders.py` posts the resume, and only then looks at the floor. Java's `Holders.handOver` has the same order (only read).
- **Cure.** Read the record first, and refuse before the resume.
