# NEW750. A restore that was run again did not keep to the first run

Status: fixed

The first fix [was lost](bug-GR4-lost-fixes.md). These faults were seen on real processes:

| the repeat | what it did | now |
| --- | --- | --- |
| No cell was left, and the old replicas had uploaded more | It wrote a founding file with a later end of the history, under the same version. An ID that had got 410 could have got a decision. | The first run stores the end in the archive, as `kept.json`. |
| The new generation had run, and was lost | It started empty replicas under that name, and failed after 195 s. Only their missing founding tickets kept them from deciding IDs again. | Refused: start that cell, or restore it. |
| The new generation had been restored in turn | It said that the fenced cell was up. | Refused, with the name of the latest generation. |
| It gave another `--leases-end-in` | It ignored that, and reported success. | Refused, with the command that shortens a wait. |

**Cause.** Only the configuration remembered the first run, and no cell may be left to keep that. The check for a new generation that has run was skipped whenever the configuration knew that cell.

**Test.** `RestoreIT.aRepeatKeepsTheFirstRunsEndAndWaitAndFoundsNoCellThatHasRun`.
