# MA55. The lead moves needlessly, or late

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

With other random noise, 4 of 10 seeds of the test with equally slow replicas moved the lead, so that test passes by its choice of noise. A starved leader was replaced after 5.1 s against a goal of 5, and that case was not rerun after the last change.

**Where it was admitted.** `journal/starved-leaders.md` (What stands in the way), `journal/sick-nodes.md`

**The code.** Code not traced. `runtime/replica/src/main/java/dev/tollgate/replica/raft/Checkup.java`, `runtime/replica/src/main/java/dev/tollgate/replica/raft/Starvation.java`.

**It takes** a busy machine.

**A cure to try.** Run that test over many streams of noise, and widen the margin until it holds.
