# Old folders that all started with a wrong founding topology lost admissions

Status: fixed

Left by the fix of [RA6](bug-RA6-another-founding.md), and listed by a model's review.

**Cause.** A folder of 0.2.0 or earlier does not hold its founding. Its log was applied again under whatever was configured, and the ledger refused the admissions that this forbade.

**Fix.** RA6 said that nothing can tell, but the log can: no leader logs an admission that its topology forbids. Such a folder's first start applies its log to a ledger in memory, and refuses a founding that forbids one.
A founding under which every admission stands cannot be told from the right one, and comes into force as it is configured.

**Test.** `FoundingTest.foldersThatDoNotHoldTheirFoundingRefuseOneThatWouldLoseAnAdmission`.

**Cost.** That start reads its log once more.
