# One count of a query's paid bytes

## The problem

In [the first design](claimed-allowances.md#bytes-that-are-sent-again), the reader's relay dealt a site's paid bytes out among its routes, and guessed what each had used. Each sender kept a count of its own, and the allowance was a third.
Wherever the three disagreed, the relay claimed the difference: [RE1](bugs/bug-RE1-parallel-ranges-billed-again.md), [RE2](bugs/bug-RE2-split-margin-too-large.md), [RE3](bugs/bug-RE3-failed-read-burns-a-share.md),
[RE5](bugs/bug-RE5-margin-lost-in-a-cut.md) and [MA21](bugs/bug-MA21-relayed-bytes-pass-unbilled.md). A patch for the first passed its test, and cured no other.

## The design

The reader's relay keeps one count for each query, in `PaidBytes`. `Payments` decides who waits for it. The allowance still limits how much a query may read, but no longer says what is paid.

1. **A request holds its own bytes,** and its first sender refuses a larger answer and states its size. A range holds its length. A read of unknown size holds a 16th of what is left, or up to 1 MiB, and asks again if it is larger.
2. **An answer gives back what it does not need.** The rest of a broken or unanswered read is in doubt.
3. **A claim is made only on an exact count.** When a read does not fit, new requests wait, those under way are answered, and the senders of each route in doubt say what they have carried. A read then takes another route if that is paid for. Only what is still lacking is claimed.
4. **The count is in money as well as in bytes.** The grant states each link's price and the sum paid, so a route may use what another does not. A dear route leaves enough for the rest of the declared bytes on the cheapest.

## Two releases

Relays send each other no new field. A hold travels as the room that is left at the reader's site, which a sender of 0.6.0 already checks. The question is a read of one byte with nothing paid, which such a sender refuses with its count.
A newer sender answers it without opening a file, and each hop adds its own count. Senders still check a route's sum, as older readers' relays expect. That also catches bytes that a hop repeats by itself after a change of certificates.

A reader's relay of 0.6.0 takes the main route's whole limit for paid, so it must still be billed for that. A newer one says that it counts money in a header, since an older node refuses an unknown field or parameter.
The leader heeds that only at level 6, when no node can drop the prices from a repeated answer. The ledger and its records are unchanged.

## What lost

All by argument.

| option | why |
| --- | --- |
| Keep the deals, and correct them by senders' reports. | Bytes that are dealt and not used still look spent, which was the cause of RE1. |
| A HEAD before each read of unknown size. | Every small file would take two round trips. |
| Let a read of unknown size hold all that is left. | One request that a cut has stalled would stop the query's other routes. |
| Ask the leader to move money between routes. | A whole file on split routes would wait for the cluster, and fail in an outage. |
| Take prices from the relay's own copy of the topology. | It can be stale, or lack a new link. |
| Bill the bytes in doubt when a sender is silent. | A claim cannot be taken back. The reader gets 503. |

## What it costs

- On a link with a price, a large read with no end to its range takes one more round trip.
- While a read waits for money, the query's other new requests at that site wait too: for a round trip as a rule, and for up to 20 s behind a stalled request.
