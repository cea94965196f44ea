# A query that could never fit got `no_capacity`

Status: fixed

101 unsplittable cores with 100 TB of data, on sites of 100, waited out their time and were told to try later.

**Found by** a tester that was a model.

**Cause.** The solver's tolerance for an overflow grows with the query's kbit/s, and so hid one core.

**Fix.** When the idle estate gives neither a placement nor a proof, the query is solved again without its data. If its cores alone cannot fit, it never does.

**Test.** `WholeInputsTest.oneCoreTooManyNeverFitsHoweverLargeTheData`. The first case holds.
