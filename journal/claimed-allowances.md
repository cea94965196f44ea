# A relay claims its allowance in the ledger

## The problem

The ledger billed what a query declared. What it really moved was a sum in the memory of relays, which asked each other for it and priced it themselves. Four bugs came of that.
`RelayMoneyIT` shows each on real processes, where a MB costs $1:

| bug | what the client does | before | now |
| --- | --- | --- | --- |
| [KV2](bugs/bug-KV2-slack-passes-any-budget.md) | Sixteen queries declare 1 kB each, on a budget of $1. | They read 4 MB. | They read 0.75 MB, and are billed $1. |
| [KN45](bugs/bug-KN45-restart-renews-an-allowance.md) | It reads its 4 MB, and the route's relays restart. | It reads them again. | 402 |
| [NEW2320](bugs/bug-NEW2320-lost-relay-forgets-a-line.md) | It reads 4 MB, is moved from a lost relay, and reads them again. | $4.00 for 8 MB | $10.52 |
| [NEW2328](bugs/bug-NEW2328-sites-share-no-remainder.md) | It reads 8 MB, and its replacement 4 MB at each of two sites. | $10.00 for 16 MB | $25.79 |

## The design

Before its first byte over a link with a price, the reader's relay claims its site's allowance. The record bills the margin, and marks the lease.

- **A claim has a name,** a random number that lives exactly as long as the relay's count of that query's bytes. A repeat under that name gets the logged answer from any leader. Any other name gets 402.
  So a lost answer costs nothing, and a relay that has restarted, or has forgotten the query, gets no second allowance.
- **Money never refuses a claim.** The declared bytes were paid at admission. The claim wins the share of the margin that `max_usd`, `max_query_usd` and every level's budgets can pay for. A query's sites take that in the order of their claims.
- **The margin's price is the most that it can cost:** each link's limit at that link's price, or the site's limit on the dearest route, whichever is less. The leader works it out. Relays count only bytes, so two of them cannot disagree about a price.
  The reader's relay now also counts each link for its own site, since a sender's limit is for all sites, and one of them could have spent a margin that another never claimed.
- **It is booked like an admission's bill,** on a loan if another cell owns the budget. After 1.5 s without the loan, the claim takes what the cell holds.
- **A claimed lease gives no credit.** The ledger checks that, so a replacement that was planned on credit and is overtaken by a claim is refused, and planned again.
- **A relay claims with its reader's token.** Only one that may renew the query can claim, and it can spend only its own tenant's money. A holder that claims by itself wins nothing, since its relay is then refused. It cannot claim under the relay's name, which no answer or event shows.
- **`placement.usd` is still the planned bill.** The event `claim` carries the rest, to usage, the activity page and the audit. No replay makes a claim, so none of their decisions changes.

The interleavings are those of single records in one log, so there is no Spin model. The simulation's `AllowancesArePaid` and its three checks of budgets cover them, with relays that repeat and restart.

### Bytes that are sent again

This is the design of 0.6.0. [One count](one-count-of-paid-bytes.md) has since replaced its dealing of bytes among routes.

The first design left these on no bill ([NEW3160](bugs/bug-NEW3160-bytes-sent-again-are-unbilled.md)). The old limits still say how much a query may retry. Money is now a second count, which excuses nothing:

1. Each request tells its senders how many bytes its route has paid for. A sender counts what it has sent on that route, or is about to, and refuses a read that would pass it. It says how large the read is, and what it has carried.
2. The reader's relay claims what is lacking, under the name of its first claim, and asks again. A retry that fits the margin needs no claim. Reads that wait together share one.
3. A later claim gives its sum so far, and the ledger bills the difference. So a repeat, a late copy or a lost answer costs nothing. It is paid whole or refused, and a budget that cannot be reached gives 503, not 402.

Three things were not obvious.

- **A site's routes share one allowance.** With two equal routes, the links' limits add up to 1.875 times the input, and the claim pays for 1.25. So the reader's relay deals the paid bytes out by share, gives a route that lacks some all that is left, and takes back what senders have said they did not use.
- **After a cut, a sender may still hold the broken read open,** and count all of it. The retry would pay for gigabytes that are never sent. So each request names the reads that were given up, and the sender stops those first.
- **A count for each link was wrong.** A route whose links are all shared with another could use that one's bytes, which were then dealt out again.

A read that goes on after a change of certificates is never refused. Its losses count, so the next read pays for them. If a link's price changes between two later claims, the second prices the whole sum anew.

| option that lost, by argument | why |
| --- | --- |
| Bill the allowance for faults in the first claim, or at the first fault. | It more than doubles a bill, for bytes that few send. |
| The reader's relay gives back nothing of a broken read. | A read of 10 GB that breaks at once would be billed twice. |
| Senders report afterwards. | A reader that leaves before the answer hears no report, and the money would be spent before it is claimed. |
| Claim in growing lumps, for fewer commits. | It bills bytes that are never sent, and can refuse a retry that the budget could pay for. |

### Two releases

At level 4 no claim can be logged. A node of this release answers with a provisional grant, and one of 0.5.0 with 404. The relay then reads on, as it did before, and asks again with each read, so it claims once the level has risen.
It no longer counts what a line has read, so it refuses a lease that has credit. A lease that was read only before the level rose can still give credit afterwards, once.

A reader's relay of 0.5.0 does not claim at level 5, and relays do not hold the level back. It keeps its old checks, since leases still have `lease.line`, which the ledger must keep for level 4's digest anyway. A new relay answers its question about a line with nothing.

## What lost

All by argument.

- **Logging spent bytes afterwards.** A crash loses the last of them.
- **Billing the margin at admission.** It needs no new record, and would be the shortest. But the cell does not know which queries will use a relay, so Trino's and every replay's would pay a quarter more. It cures only KV2.
- **Refusing a claim whose margin cannot be paid.** A query could then be admitted and billed, and read nothing.
- **Claiming the margin only when it is needed.** Most bills would be a fifth lower. But a read would wait for the cell in the middle of a query, where it now goes on through an outage.
- **A new claim for a restarted relay, billed again.** It would spare a 402, but bill the whole query a second time without asking. A new query declares only what is left.
- **Refunding what was not read.** It would rest on a count that a crash loses, and nothing else is refunded.
- **Senders that refuse a route with no claim,** to shut out relays of 0.5.0. Reads would fail in the middle of a rolling upgrade, and two old relays would still serve each other.

## What it costs

- A query that reads over a priced link is billed a quarter more, and 256 KiB for each site, whether it reads that or not. Its first read at each site waits for a commit.
- A restart of the reader's relay fails its queries, and a move or a shrink pays again for unread bytes.

**The aim was fewer lines, and it was missed.** The estimate was 300 lines out and 120 in. It left out borrowing a budget, the partial margin and the event.

| main sources | out | in |
| --- | --- | --- |
| the relay: `EarlierSites`, `LineSpending`, `LineQuestion` and its prices go, and `Claim` comes | 384 | 189 |
| `Allowances`, which moves to the model | 111 | 154 |
| the leader | 1 | 252 |
| the ledger and the rest of the model | 13 | 122 |
| HTTP, and the activity page | 0 | 49 |
| in all | 509 | 766 |

The audit has 39 more lines, and the simulation 237. `Transfer.Line` and `Lease.Line` can go with level 4.
