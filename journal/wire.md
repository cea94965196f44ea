# Do the mesh and the packed format earn their code?

## The problem

Both are written by hand: the mesh is about 400 lines, and the packed format about 440. Neither had been measured against the
library that a newcomer would expect. Each should stay only if it wins by enough to matter.

The figures are from a 32-core AMD EPYC that other work kept at a load average of 80 to 150. They are CPU time, the best of
several rounds, so they suffer less from that than wall time would. Differences under about a third mean nothing.
The alternatives are kept in `testing/benchmarks`, in the package `wire`.

## The mesh against gRPC

`testing/benchmarks/run wire.TransportComparison` sends real envelopes over loopback, without TLS, and has them echoed. gRPC
is the one that Ratis brings, on one stream, with no thread hops, a 16 MiB window, and a keep-alive of 200 ms asked for.
Times are both ends' CPU, in microseconds for a message and its echo.

| | one probe at a time | 1,000 probes under way | 1,000 submits under way | a silent cut is noticed after | a new connection carries a message while the way back is cut |
| --- | --- | --- | --- | --- | --- |
| the mesh | 26 | 1.1 | 5.2 | 0.6 s | yes |
| gRPC, a message each | 110 | 13.6 | 22.2 | 10.2 s | no |
| gRPC, gathering messages into runs as the mesh does | 98 | 1.2 | 5.2 | 10.2 s | no |

I expected the mesh to win on CPU. It does not: the gain is all from sending runs, and gRPC can carry those too. The column for
a lone probe is noise. An earlier run, in which the mesh went first and paid for the compiling, gave 118, 50 and 46 there.

**The mesh stays, for the last two columns.** A cell must decide again within 5 s, and gRPC's Java client raised the keep-alive
to 10 s. And HTTP/2 sends nothing until the server has answered, so a link that is cut one way would look dead both ways.
Receipts and runs could be built on top of gRPC, but they are most of our 400 lines, and the one-way cut would remain.

## The packed format against tagged ones

`testing/benchmarks/run wire.FormatComparison` takes the 10,002 admissions of five minutes of `day`, each a query and its
placement, and checks that every format gives them back unchanged. The history stores them one by one. The log and the mesh
carry runs.

| format | bytes alone | bytes in a run of 100 | µs to encode and decode, alone | in a run | heap bytes once decoded |
| --- | --- | --- | --- | --- | --- |
| packed, inside Smile | 364 | 335 | 3.7 | 2.9 | 970 |
| Smile with field names, which needs no code | 668 | 444 | 6.1 | 4.7 | 3,081 |
| Protocol Buffers, written straight from the model | 338 | 338 | 3.5 | 2.3 | 3,196 |

Against plain Smile, packing matters: a third of the heap for each live lease, and 1.6 times less CPU. Bytes on disk are
compressed, which I did not measure, so the first column overstates that gain.

Against Protocol Buffers, being positional wins nothing. Tags cost no size and no time. The heap column is not the format's
doing either: our decoder shares the names of sites, and a protobuf decoder could.

**The packed format stays, but only because it is already stored.** Format 1 must be read for ever, so a change would keep all
the code that reads it, add a second codec of about the same size, and gain nothing that can be measured. Starting today, I would
choose Protocol Buffers. What positions lacked was a way to add a field, and new fields now follow the old ones behind tags.

## What went wrong

The first run of the mesh hung on its first message. The benchmark kept the connection but not the `Mesh`, and the connection
closed: holding on to the `Mesh` cured it, so Vert.x evidently closes a client that has become garbage. Nodes keep theirs.
