# MA46. Further failed runs have no proved cause

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

None of these is listed. `faults archive-s3` failed once. One Spark run never had its first statement admitted. A live run with deadlines missed 12% of the value, where the replay missed none. `TopologyIT` left 57 queries undecided. A grown cell decided nothing for a minute, and no test fails without its fix. Two lost fixes for restores may never have been found again.

**Where it was admitted.** `journal/work-after-0-4-0.md`, `journal/spark-overload.md`, `journal/spare-sites.md`, `journal/quick-ci.md`, `journal/bugs/bug-NEW3304-newcomer-ready-too-soon.md`, `journal/bugs/bug-GR4-lost-fixes.md`

**The code.** Unknown.

**It takes** mostly a starved machine.

**A cure to try.** Repeat each with its logs kept, and add those that stay unexplained to the last line of the known issues.
