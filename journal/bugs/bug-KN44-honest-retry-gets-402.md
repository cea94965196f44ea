# KN44. An honest retry of a broken read can get 402

Status: fixed

A query declares a file of 4 MB. Its read on an idle route breaks off after 1 MB, and it asks for the other 3 MB. The relay answers 402.

**Found by** a model's reading of the journal, the manual and parts of the code.

**Cause.** Spare bytes can be megabytes ahead of the reader, and are not given back to the allowance.

**Fix.** A relay remembers a query's last 16 reads. A range that begins within what one of them has sent, and goes on to its end, resumes it. If the version is the same, the repeated bytes are free, up to one allowance in all. The links then get one more allowance, as after a fault.

**Wrong guesses.** That the relay sees a read break: a small one can lie whole in the sockets' buffers. And that it sees the break before the retry: one of twelve retries came first.

**Cost.** A reader can have one allowance of the same bytes sent twice, unbilled.

**Tests.** `AllowanceAfterFaultsTest.theRestOfABrokenReadFitsItsAllowance` and `resumingAgainAndAgainIsFreeOnlyUpToOneAllowance`.
