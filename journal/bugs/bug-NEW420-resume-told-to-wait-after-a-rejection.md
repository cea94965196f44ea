# NEW420. A resume was told that a query still waited after its rejection was committed

Status: fixed

Found by `ReadsAreFresh`, in 3 of the first 200 seeds whose clients resume. The caller asked again and was then told, so it cost one request.

**Cause.** A resume that joins a waiting query answered 202 for any decision, so that its caller would resume the lease anew. A rejection can be committed before the resume comes, and reach the leader after it.

**Fix.** It gets the rejection, with 409, as a renewal would.

**Test.** `UnheardReplacementTest.aResumeOfAWaiterThatIsRejectedMeanwhileGetsTheRejection`, and `JobsTest`.
