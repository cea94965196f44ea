# NEW3501. Two changes in a row made a quiet site's figure inexact, and a cut kept it so

Status: fixed

`ProblemsIT` admitted two queries at a site, cut its cell off, and read 94,994 millicores in `/v1/capacity` where 95,000 were reserved.

**Cause.** A [dead band](../quiet-loans.md) began at an amount's second change within 2 s, and the cut came before the figure had settled.

**Fix.** The first eight changes in a row are told exactly. A busy site's last figure before a cut can still be too low by up to its band. The stand-in was not timed again.

**Test.** `DeadBandTest.soAreAFewInARow`.
