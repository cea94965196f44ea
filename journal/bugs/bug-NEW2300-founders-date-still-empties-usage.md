# NEW2300. A founder's wrong date still emptied its cell's usage

Status: fixed

Found by a tester that was a model, on real processes. It is what [RC1](bug-RC1-wrong-date-at-the-founding.md)'s fix left. One site was 30 days ahead at the first start, and `/v1/usage` then had no rows.

**Cause.** That fix ignored the first event's date. But a new cell also logs loans, and may decide queries, before most sites have answered.

**Fix.** Reports go only by the dates of queries' events, which mends cells that 0.4.0 founded too. Queries from before the first proof are corrected as in [KN47](bug-KN47-events-on-wrong-days.md).

**Test.** `UsageIndexTest.theDateOfALoanChangesNoReport`, and `ProvenDaysTest.eventsThatBearOnlyTheFoundersDateAreCorrectedOnceOneIsProven`.

**Not chosen.** A new cell could log nothing until most sites answer, but a cluster that is being rolled out would then not work.

**What failed.** The first version corrected only up to the first proof. Another tester showed that a proof by sites that disagree still contains the founder's date.
