# FI9. The audit passed records in which two holders were told to run at once

Status: fixed

**Found by.** A tester, which is a model.

**How it showed.** In a true record of a handover from A to B to C, one reply was made wrong: C got a `wait_s` of 0 while B had 300 s, or a renewal after C's resume still named B. The audit passed both. It also refused `"op": "resume"`.

**Cause.** Anyone's first ending counted as the moment when every holder stopped, and an ending in another record turned the check off. Nothing checked the order of holders.

**Fix.** `HandoverCheck` keeps each holder's promise apart. Only an ending that names that holder, or nobody, ends it. Every reply with a `wait_s` of 0 is checked, not only the first.
A lease may pass to a name only as often as the records show that name resuming it, and once if they do not.

**Test.** `SupersededPromisesTest`, from `aThirdHolderWaitsForTheSecondWhoeverElseHasStopped` on. Each planted fault has a sound twin. Its query now bears the label of its first holder, without which a real cell would not hear that holder's ending.

**Cost.** A client that resumes twice under one name must record its resumes.
