# Pinning a long lease while it is booked

## The problem

A lease that outlasts its loan's term was admitted first. Its answer then waited for a round trip to the owner, the owner's commit, and a second commit
at home. One in twelve of `day`'s queries runs for over 85 s, so with leases as long as the queries, these set the p99: about 1.4 times that of short leases.

## Options

| option | verdict |
| --- | --- |
| Answer at once with what the term covers, and pin at the first renewal | Not built. A holder takes a long lease so as not to depend on renewals. |
| Pin idle loans ahead of need | Not built. A lost borrower would strand them for longer than two minutes. |
| Ask at booking, admit, and hold the answer until the pin is logged | Not built. It is no sooner than the next, and needs a second kind of waiter. |
| **Ask at booking, and log the pin with the admission** | Chosen: `EarlyPins`. It needs no new record or message, and so no feature level. |

A booking waits for its pin for no longer than a silence takes. It is then admitted without it, and the answer asks again, as a renewal does. So does a replacement's.

The first version is in a727598. Loans have changed since, which needed two more rules:

- A resource can gain a cosigner while a booking waits. So the pin is logged only if the booking still rests on the same loans that granted it.
- An owner is told at once when a long lease ends, so that a lost borrower strands nothing for it. A booking that is given up now does the same.

## Checks

`LongLeaseWaitTest` holds, in virtual time, that a lease of 61 s to a day is promised in full no later than a first loan would be.
`terms.pml` with `EARLY=1` models the booking. Its two planted bugs are a pin that rests on an earlier request, and one that outlasts what the owner was told.
The model has no cosigners.
