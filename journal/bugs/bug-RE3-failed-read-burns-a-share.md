# RE3. A failed or resumed read on split routes billed bytes that were never sent

Status: fixed

**Found by** a model tester. One 503, timeout or resumed read cost $11.73 to $15.47 more on a planned $57.50, or gave 402 for good under a cap.

**Cause.** Any 5xx or lost answer marked the route's whole deal as used, a broken read counted at its full length, and that count never fell.

**Fix.** With [one count](../one-count-of-paid-bytes.md), a request holds only its own bytes. A source's refusal gives them back. After a break they are in doubt, and the senders are asked what they carried before anything is claimed.

**Cost.** While a sender is silent, a read that fits only without the bytes in doubt gets 503. A large read with an open range takes one more round trip.

**Tests.** `SplitRoutesTest.aReadThatItsSourceRefusesCostsNothing` and `whatABrokenReadDidNotSendPaysForAnotherRoute`, `PaymentsTest`, `PaidCountTest`.
