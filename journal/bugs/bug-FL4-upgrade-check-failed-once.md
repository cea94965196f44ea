# FL4. The upgrade check failed once, and did not say why

Status: fixed

Found by CI. The only line that was kept was the load's first line of progress, in which the cluster had decided nothing for 5 s. It was never reproduced, and its log is gone.

**Cause.** Not proved. The likeliest is a call that went unanswered for 60 s, while 17 cold JVMs and the old release's build ran beside the Spark trial's start. A real violation cannot be ruled out.

**Fix.** It no longer runs beside that trial ([FL6](bug-FL6-ci-overbooks-its-machine.md)), and a failure names its cause ([FL7](bug-FL7-summary-hides-the-cause.md)). A node that does not answer is no longer reported as "the level rose".

**Test.** `testing/upgrade/check` itself, with the same load and limits.
