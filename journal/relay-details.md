# The relay in detail

The [manual](../docs/relay.md) says what a user needs. This has the rules and numbers behind it, as of 0.4.0. Tenants' [weights](weights.md) and [fair parts](fair-spare.md) also divide spare.

## Versions of a file

A relay serves only a whole version of a file. It asks a store for one version of an object, with `If-Match`. On a disk, it first asks Linux whether any process has the file open or mapped for writing,
and answers 503 if one has. A write that begins later breaks the read. This works through a read-only mount, and needs two things:

- The file is on ext4, XFS, Btrfs or F2FS. On a tmpfs, an overlay, NFS or FUSE, Linux does not know of every write.
- The relay has `CAP_LEASE`, or runs as the file's owner. The systemd unit and the Kubernetes manifests give it that capability.

Any other read gets 403, unless its folder has `immutable: true`. With that you state that no file there is changed in place or read before it is whole,
as in an Iceberg or Delta table, or Spark's scratch folder. You may still add files, delete them, and rename a new file over an old one.

Other bytes never satisfy a file's ETag, even if they have its time and size:

- If the placement reads the input from one site, the ETag names that site's copy, and no other copy satisfies it. It also changes with the file's owner or mode.
- If it reads from several, the ETag ends with the SHA-256 of the contents. A request with it in `If-Match` is served by a copy that has those bytes, or gets 412.

A relay reads each version once to compute its digest. If that takes over 20 s, it answers 503 and goes on computing.

The relay asks by taking a read lease (`F_SETLEASE`) and dropping it at once. A writer that opens the file in that instant waits for it, or gets `EAGAIN` if it opens with `O_NONBLOCK`.

## Allowances

A query pays for the `gb` and `output_gb` that it declares. It may move 1.25 times as much, plus 256 KiB:

- **To each site,** of what the placement brings there. Each request also counts as about 300 bytes.
- **On each link,** of what the placement sends over it, including bytes whose reader left. Where an input has several routes to a site, the largest may carry all of it.

A read is counted whole before its first byte, so ask only for the range that you need. What a broken read did not send is given back, but on an idle route it may be megabytes ahead of its reader. Reads within a site are free.
After a 402, submit a larger query that [replaces](../docs/api.md#moving-a-running-query) this one. It has its own allowance.

Bytes that a fault loses on the way may be sent again. Each read that the route breaks, or whose reader leaves after a second of silence, adds one allowance to each link,
up to one allowance plus 32 MiB in all. What may reach a site does not grow.

The counts are kept in memory at both ends of a route, so the restart of one relay renews no link's allowance, but for up to 32 MiB that had not been confirmed.
A query gets a whole new one only if, between two of its requests, the reader's relay restarts and every sender on the route either restarts or serves 20,000 other queries.

## Rates

The relay that sends on a link shares it out by itself, with no leader and no log:

1. **Each query gets its floor,** which is its `reserved.kbps` on that link. All its reads share it. A floor never waits for spare bytes to be stopped, and may send 64 KiB or 0.1 s of its rate at once.
2. **The rest is spare, and goes by [rank](../docs/deadlines.md#speed-floor-and-spare)** until the link is 93% full, which leaves room for headers. The query with the lowest rank takes all that it can use, and the next takes what is left.
   Small and valuable queries have low ranks. A query needs no deadline for this.

So a floor that is not being used is spare too, and one small read has an idle link to itself. A read with 1% of two 40 Mbit/s links reserved got 93% of them, on a busy 32-core machine.

**Spare is taken back at once.** Each byte that a floor sends counts against the spare, so at most 0.06 s of the link's rate is ahead of a floor that starts.

**A link is never more than 0.2 s ahead of its rate,** plus 64 KiB for each query that reads. That holds when a cut heals too, since a sender waits for its receiver's receipts. There are three exceptions:

- On a link with a round trip above 50 ms, a healed cut lets up to two round trips and 0.1 s through at once. This is a [known bug](../journal/bugs/bug-NEW122-burst-on-a-long-link.md).
- A stalled read may leave one burst of its floor with the sender, and two round trips of its speed if that was over 1 MiB. If reads stall one after another and resume together, these add up.
- Floors that were reserved before a link was [lowered or removed](../docs/topology-changes.md) are still served. Spare follows the new rate within about three seconds.

For whoever reads:

- Each request takes one route, whose slowest link sets the pace. If an input has several, read several ranges at once to use them all.
- On spare, a read starts at 1 MiB for each round trip, and then speeds up. On a long, fast link, ask for large ranges or several at once.
- Each request takes a round trip of its route, so ask for a footer, or a row group's columns, in requests that run side by side. Relays keep idle connections to each other for 200 s.
- More reads do not give a query more of a link. A higher `value` lowers its rank, which takes spare from others, and never a floor.
- During an [upgrade](../docs/upgrades.md), a route with a relay of the last release on it runs at its floor.

## Traffic that bypasses the relays

Relays cannot count the bytes that [workers](../docs/workers.md) or an engine such as Trino send directly, so their reservations look idle. Relays watch for the queue that such traffic builds.
They time each link's round trip ten times a second, and spare backs off while it is 60 ms longer than on the empty link, or 15 ms once packets are being lost.
If a path grows longer, relays learn it within 10 s as far as the link's `rtt_ms` in the topology, and within 10 minutes beyond that. So do not overstate `rtt_ms`: a lasting queue up to it passes for the path.
A host that is short of CPU also delays round trips, and then gives out less spare.

**A link with a small buffer may give no warning, and a policed one gives none.** Direct traffic then competes with spare bytes, and both it and the relays' floors can fall far below their rates.
If such a link carries direct traffic, set `spare_up_to` to the share that this traffic leaves free. It applies to every link.

## Sharing a relay

A relay serves one read at a time for each 4 MiB of its heap, up to 2,048. Anyone may use them all. When it is full, a new read breaks the newest read of the tenant
that has most, or else of its own tenant's query that has most. It gets 429 if neither has two more than its own.

An eighth of the heap is for following leases, at about 3 KB each. A tenant may use as much of it as stays free, and then gets 429.
Past one connection for each 256 KiB of heap, or 20,000, the one that has been idle longest is closed. So is one with no request for ten minutes.
A read with a floor first breaks one with none, and never gives its place up to one.
