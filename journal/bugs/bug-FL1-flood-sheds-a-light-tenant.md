# FL1. A flood shed a light tenant's queries

Status: fixed

Found by `NoisyNeighbourIT` on a busy machine, and traced by a model.

| cause | fix |
| --- | --- |
| The leader refused any tenant whose oldest query was 750 ms old, though it had spent that time on the flood. | A late queue must also be its tenant's fault: by its own planning time, or by its share of the backlog. |
| In a stall, a light tenant's open queries at a node grew to half the mean, while the flood's were held at 200. | The same rule, in `Backlog`. |
| A silence that the leader doubted became that tenant's 429. | The query is kept, and planned again. |
| Without tokens, all tenants share one room for bodies, which wide queries filled. | Bodies of up to 4 KiB have their own. |

**What failed.** I first counted only inputs, since every timing includes the stall. `FairnessTest` then showed small queries with slow plans that were never shed. The quickest of eight plans is a timing that one pause cannot spoil.
Unreleased work had mended the same bug, as NEW730, but kept the third 429 and loosened the test. Here `NoisyNeighbourIT` is unchanged.

**Tests.** `IntakeTest`, `ThrottleTest`, `RequestBodyTest`, and in `LeaderTest` two that expected 429 and now expect the admission.

**Cost.** A leader that is held up answers late, where it answered 429.

**Run again.** It passed 10 runs of 10 on two busy cores, where it had failed 5 of 9.
