# When another caller's ending frees the room

## The problem

A holder may run for `remaining_s`, and learns of a cancellation only at its next renewal. The ledger freed the room at once, so two queries could run on it ([KV3](bugs/bug-KV3-anothers-cancel-hands-on-promised-room.md)).
The interface fixes three things: the first ending wins, a lease has four states, and a plain caller that submits and ends with no name must get its room back at once.

## The rule

The lease and the promise end apart. Any ending with no name ends the lease, with its one `release` event.
If the ledger has a holder's name on record, from the query's label or a resume, that ending is another caller's. The room is then kept until an ending under the name, or the lease's deadline. It is `Capability.CONFIRMED_ENDINGS`.

The room is kept as that of a replaced query whose successor holds nothing. So loans, pins, standing shares, snapshots, the digest and the memory budget needed no new field, and the log no new record.

A resumer that still waits was never told to start, so it does not count. The holder before it frees the room, and if that is a plain submitter, its ending with no name does so at once.

Spark and the Trino router gave no name, so they now do. The router and `replay` ended their own queries with none, and now give one.
The clients' `replace` leaves the old room reserved until its caller says that it has moved, or ends the work.

## Options

All were argued, not measured.

| option | why not |
| --- | --- |
| Keep the lease `held`, or give it a fifth state, until the holder confirms | Outside tools rely on the four states, and on `cancel` answering `cancelled`. |
| Keep the room after every ending with no name | A plain caller could never free its own room. |
| Tell the holder by its token, address or connection | It is a guess. One token serves many processes, and a holder may change nodes. |
| Take a renewal that is answered 409 for the confirmation | The answer may be lost, and the work needs time to stop. [Level 2 made that guess](superseded-promises.md). |
| A flag by which the canceller says that it is not the holder | Whoever forgets it overbooks. The holder knows who it is, and says so once. |
| Put off the `release` event until the confirmation | The history would disagree with the record, and replaced queries already work the other way. |

## The cost and the limit

A cancelled query's room comes back when its holder has heard, within a third of `lease_s`. If the holder is dead it takes the rest of the lease, unless an operator gives its name.
Usage does not count the kept room, as for a replaced query.

A query with no label has no holder on record. Its submitter's `cancel` and an operator's are the same bytes, and the interface promises the first its room at once. So such a query is not protected, and the manual says to give the label.

## How it is checked

In seeds above 3,000,000, operators end jobs' queries without telling them, and `HoldersFit` goes by what each process believes. `JobsTest` plants a ledger that takes the operator's word for the holder's.
`ReleasedOnce` lets the books keep the room only until the confirmation or the deadline. The audit counts a named holder's room until an ending under a name, if it has that holder's record.
No Spin model covers it, since it adds no message between cells.
