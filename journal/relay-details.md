# The relay in detail

The [manual](../docs/relay.md) says what a user needs. This has the rules and numbers behind it. Tenants' [weights](weights.md) and [fair parts](fair-spare.md) also divide spare.

## Versions of a file

A relay serves only a whole version of a file. A bucket's store sees to that by itself. Before each request for a file on a disk, the relay asks Linux whether any process has the file open or mapped for writing,
and answers 503 if one has. A write that begins later breaks the read. This works through a read-only mount, and needs two things:

- The file is on ext4, XFS, Btrfs or F2FS. On a tmpfs, an overlay, NFS or FUSE, Linux does not know of every write.
- The relay runs as the file's owner, or has `CAP_LEASE`, which the systemd unit gives it. Or it has `CAP_SETUID`, which the Kubernetes manifests give it, and then takes the owner's ID for that one question.

To ask, it unpacks a library into `$XDG_CACHE_HOME`, `~/.cache` or its temporary folder. If that is mounted `noexec`, it does not start.

Any other read from a disk gets 403, unless its folder has `immutable: true`. With that you state that no file there is changed in place or read before it is whole,
as in an Iceberg or Delta table, or Spark's scratch folder. You may still add files, delete them, and rename a new file over an old one.

An ETag is `"TIME-SIZE-MARK"`, and only the mark is compared:

| the input's routes lead to | the mark | which copies satisfy it |
| --- | --- | --- |
| one copy | names that copy in its present state. A change of mode, owner or links gives a new one. | that one |
| several | is the SHA-256 of the contents | all with the same bytes. After a 412 the relay tries the others. |

A relay reads a file whole for its digest, once for each version and start. If that takes over 20 s, it answers 503 and goes on. A route with a relay of 0.4.0 further along always gets a digest.
If the reader's own relay is of 0.4.0, a read of copies behind relays of both releases can get 412, so upgrade the readers' sites first.
`copies` gives a digest too, and its `identity` is `INODE@CHANGE_TIME_NS`, by which a client can tell that its own mount shows that very copy.

The relay asks by taking a read lease (`F_SETLEASE`) and dropping it at once. A writer that opens the file in that instant waits for it, or gets `EAGAIN` if it opens with `O_NONBLOCK`.

## Allowances

A query's admission pays for the `gb` and `output_gb` that it declares. With its **margin**, it may move 1.25 times as much, plus 256 KiB:

- **To each site,** of what the placement brings there. Each request also counts as about 300 bytes.
- **On each link,** of what the placement sends over it to that site, including bytes whose reader left. Where an input has several routes to a site, the largest may carry all of it.

Before a relay fetches a query's first byte over a link with a price, it **claims** its site's allowance in the ledger, with the reader's token. That takes one commit, and the read gets 503 if the cluster does not answer.

- **The claim bills the whole margin,** whether it is read or not. A query that declares 4 GB at $0.02 is billed $0.08 at admission, and $0.02 more at its first read. `placement.usd` stays the planned bill.
- **The margin keeps within `max_usd`, `max_query_usd` and budgets.** If they cannot pay for all of it, the query gets the part that they can, and always what it declared. So leave a quarter of the bill free under `max_usd`.
- **A site's allowance is claimed once.** A relay counts bytes in memory, so after a restart it answers 402 to the queries that it had claimed. So does a second relay at that site.
- **A claimed query gives its [replacement](../docs/api.md#moving-a-running-query) no credit.** After a 402, or to move or shrink a query, declare only the `gb` that are left to read.

A read is counted whole before its first byte, so ask only for the range that you need. What a broken read did not send is given back. Reads within a site are free.
If you resume an open or recent read, up to its end, what is sent a second time does not count either, up to one allowance in all. A relay remembers one ended read for each 12 KiB of its heap, at most 2,048 of them for one query's file, and always a query's last 16.

Bytes that a fault loses on the way may be sent again. Each read that the route breaks, or whose reader leaves after a second of silence, adds one allowance to each link,
up to one allowance plus 32 MiB in all. Resumed reads add one, if no fault has. A fault adds nothing to what may reach a site.

**Bytes that are sent again are billed.** Once a route has carried all that the claim paid for, the relay first claims each further read's bytes, at that route's price. The read gets 402 if a cap or budget cannot pay, and 503 if the cluster does not answer.
A sender that restarts [forgets the bytes that never arrived](bugs/bug-NEW3160-bytes-sent-again-are-unbilled.md#what-cannot-be-cured).

A site whose routes are all free needs no claim. There, a restart of the relays on a route can give a query a new allowance.

During an [upgrade](../docs/upgrades.md), nothing is claimed or billed until the feature level is 5. Until then, a replacement that has credit gets 402 on links with a price: complete it, and submit a query that replaces none.
A reader's relay of 0.5.0 never claims, so its margins stay unbilled until you upgrade it. So do bytes that are sent again by way of such a relay.

## Rates

The relay that sends on a link shares it out by itself, with no leader and no log:

1. **Each query gets its floor,** which is its `reserved.kbps` on that link. All its reads share it. A floor never waits for spare bytes to be stopped, and may send 64 KiB or 0.1 s of its rate at once.
2. **The rest is spare, and goes by [rank](../docs/deadlines.md#speed-floor-and-spare)** until the link is 93% full, which leaves room for headers. The reservations of queries with no open read count as full. The query with the lowest rank takes all that it can use, and the next takes what is left.
   Small and valuable queries have low ranks. A query needs no deadline for this. If [tenants have weights](../docs/tenants.md), spare is first shared out among tenants.

So the relays also share out what an open read leaves of its floor, and one small read has an idle link to itself. A read with 1% of two 40 Mbit/s links reserved got 93% of them, on a busy 32-core machine.

**Spare is taken back at once.** Each byte that a floor sends counts against the spare, so at most 0.06 s of the link's rate is ahead of a floor that starts.

**A link is never more than 0.2 s ahead of its rate,** plus 64 KiB for each query that reads. That holds when a cut heals too, since a sender waits for its receiver's receipts. There are three exceptions:

- On a link with a round trip above 150 ms, a healed cut lets a round trip and 0.05 s of the floors through at once, which passes the bound if they take most of the link. This is a [known bug](bugs/bug-NEW122-burst-on-a-long-link.md).
- Reads can leave bytes with the sender, which add up if they resume together. That takes a network that stalls single connections, or stalled fast reads that hold an eighth of the receiver's heap. This is a [known bug](bugs/bug-KN43-stalled-reads-add-up.md).
- Floors that were reserved before a link was [lowered or removed](../docs/topology-changes.md) are still served. Spare follows the new rate within about three seconds.

For whoever reads:

- Each request takes one route, whose slowest link sets the pace. If an input has several, read several ranges at once to use them all.
- On spare, a read starts at 1 MiB for each round trip, and then speeds up. On a long, fast link, ask for large ranges or several at once.
- Spare keeps to the link's bound, so it cannot fill a very long link. At 300 ms it gets two thirds of an idle one, and less beside reservations.
- More reads do not give a query more of a link. A higher `value` lowers its rank, which takes spare from others, and never a floor.
- During an [upgrade](../docs/upgrades.md), a relay of 0.5.0 ignores tenants' weights, and so do those before it on a route.

`./mvnw -Dquick verify -pl tools/cli -am -Dtest=None -Dit.test=SpareLinksTrialIT` checks the bound on real processes, while relays are killed, paused and cut off.

Each request takes a round trip of its route, so ask for a footer, or a row group's columns, in requests that run side by side. Relays keep idle connections to each other for 200 s.

## Traffic that bypasses the relays

Relays cannot count the bytes that [workers](../docs/workers.md) or an engine such as Trino send directly. So they keep back all that is reserved on a link, but for the floors of their own open reads.
A reader's relay asks `GET /v1/capacity` for that figure about every two seconds, and there is no spare until it is known.

Relays also watch for the queue that other traffic builds. They time each link's round trip ten times a second, and spare backs off while it is 60 ms longer than on the empty link, or 15 ms once packets are being lost.
A host that is short of CPU also delays round trips, and then gives out less spare. An overstated `rtt_ms` in the topology hides a queue.

**A link with a small buffer may give no warning, and a policed one gives none.** There, spare bytes compete with a new reservation's direct traffic until the relays hear of it: for about three seconds, or for as long as they cannot reach the cluster.
This is a [known bug](bugs/bug-NEW2040-spare-learns-late-of-a-reservation.md). To avoid it, or to leave room for traffic that Tollgate does not admit, set `spare_up_to` to the share that such traffic leaves free. It applies to every link.

If a path grows longer, relays learn it within 10 s as far as the link's `rtt_ms` in the topology, and within 10 minutes beyond that. So do not overstate `rtt_ms`: a lasting queue up to it passes for the path.

## Sharing a relay

A relay serves one read at a time for each 4 MiB of its heap, up to 2,048. Anyone may use them all. When it is full, a new read breaks the newest read of the tenant
that has most, or else of its own tenant's query that has most. It gets 429 if neither has two more than its own.

An eighth of the heap is for following leases, at about 3 KB each. A tenant may use as much of it as stays free, and then gets 429.
Past one connection for each 256 KiB of heap, or 20,000, the one that has been idle longest is closed. So is one with no request for ten minutes.
A read with a floor first breaks one with none, and never gives its place up to one.

## Statistics, and readers that send no ETag

- A table's statistics hold values of its files, so they are also under the rules of every exposed folder inside the table's folder. That covers Delta's `_delta_log`, and Iceberg's `metadata/*.avro`, `*.stats`, `*.puffin` and `partition-stats-*`.

To get one version in several requests, send `If-Match`. Where a query's routes to a site lead to several copies, its relay does that for a reader that does not:
all of that query's reads of a file get the version that the copy with the largest share had at the first, or 412. A relay that has restarted, or has since served 16,384 other files so, asks that copy again. The first takes one more round trip. Readers at two sites must agree on an ETag themselves.
