# The client: batching without waiting, and telling slow from dead

All figures are from a 32-core Xeon whose load average was 40 to 70 from other work. Tails are noisy, so every run is given.

## Batching

One process has to drive tens of thousands of decisions a second, and keep the slowest 1% of waits short. Those pull
apart: a batch answers when its slowest op does, and one decision takes 20 ms where the next takes a second.

`BatchingBenchmark` sends open-loop to a scripted node. 70% of decisions take 20 to 125 ms, 29.5% take 300 ms and 0.5%
take 1 s. It reports the wait that the client adds to that.

| design | at 2,000 a second: p50, p99 | at 30,000 a second: p50, p99 |
| --- | --- | --- |
| a request for each call | 0.3 ms, 3.9 ms | had not finished when stopped after 70 s |
| batches, answered whole | 208 ms, 948 ms | 743 ms, 1,006 ms |
| batches, streamed, gathering 1 ms for 16 in flight | 3.7 and 3.5 ms, 10.7 and 8.8 ms | 6.9, 7.6 and 7.8 ms, 83, 33 and 126 ms |
| the same, 1 ms for 64 in flight | 2.3 ms, 15.6 ms | 90 and 16 ms, 409 and 151 ms |

The first run in each JVM is left out, since it measures the compiler: its p99 was 0.5 to 1.6 s for every design. The
first and last rows differ from the code only in `Lane.FLIGHTS_PER_MS_OF_GATHERING`, at 1,000,000 and 64. The client still
reads whole batches, which is what a node sends unless asked to stream.

- **The first plan was to sort calls by kind and leave the batch endpoint as it was.** That protects renewals, but not a
  quick submit from a slow one. At 200 calls a batch, most batches hold one of the 0.5% that take a second, so the tail
  becomes the median. The node now streams each result as it finishes, which cut the added median a hundredfold.
- **Sorting stayed**, by kind and by `@SITE`. Each kind has its own timeout, and a dead cell's calls would otherwise raise
  the count in flight, and so the gathering time, of every other cell's.
- **A fixed window of requests in flight was not built.** Calls would queue behind whichever requests fill the window, and
  those are the stuck ones. Gathering for a time that grows with the number in flight never waits for a request to end.
  It is zero for light traffic, and the number of connections grows only with the square root of the latency.
- A request for each call is 3 ms better at 2,000 a second for one site. Traffic of 2,000 a minute never reaches 16 in
  flight for a site, and so gets that design anyway.

The HTTP library is Vert.x, which the nodes already use. It was not timed against others: with batching a call costs 17 to
30 µs of the client's thread at 30,000 a second, and a profile of `load` put most of that in JSON.

## Failover

A submit may rightly take as long as `max_wait_s`, so no request timeout can find a paused node quickly. The client
instead asks `/health` of a node that has been silent for 0.3 s. With an agent stopped by SIGSTOP for 6 s under 200
queries a second, 46 attempts were moved to another node, the slowest after 1.09 s, and no lease was lost. The request
timeout alone would have taken 7 s. The check's own timeout doubles when it fails, or a node more than 0.5 s away could
never be used.

The Python client has no event loop to watch from. It asks the node to answer within 1 s, if only with 202, and leaves
after 3 s.

## The handshake storm

The first version opened a connection whenever none was free, up to 4,096 for a node, and closed each one whose request
timed out. On loopback without TLS that cost nothing, and every test passed. On 36 machines with TLS and one core a node,
the cluster never recovered from a site's power loss under 200 queries a second. A slow spell made the clients dial,
the handshakes filled the node's only event loop, and so the spell went on. The quick failover made it worse, since each
missed health check closed every connection to that node.

Now dials and connections are rationed for the whole process, a call that finds no connection joins the next batch, and
a late request keeps its connection. This gives up "never wait for a request to end" once the ration is spent.

The trial was six nodes with TLS on loopback, each held to one core, at 200 queries a second for 35 s. All six were stopped
for 4 s. Each design ran once:

| client | connections seen | rejected as `unreachable` | p99 of the last three 5 s spells |
| --- | --- | --- | --- |
| dials freely | 2,073 | 248 | 711, 161 and 128 ms |
| rationed | 142 | 0 | 109, 47 and 34 ms |

This shows the storm but not the lasting collapse: here the first version recovered too. The figures in the sections above
are from before the ration.

## Leases

`remaining_s` counts from when the request was sent. A submit that waits 9 s for a lease of 5 s thus returns an admission
whose promise has already run out. Both clients renew before they hand over an admission with less than half its lease
left.

## What use showed

- `explain FILE` looked up the file's ID, and explained that record with the file's inputs. The first try by hand hit an
  ID that a load had used for another query, and the explanation was confident nonsense. It now submits the file again
  when the ID is decided, which changes nothing and answers 409 if the queries differ.
- `load` first tagged every ID so that it could run twice. That hid the trace's IDs from tools that look them up
  afterwards. It now tags only the IDs that the histories hold.
- At 15,000 queries a second, `load` was up to 1.8 s late in sending, and its collector paused for up to 487 ms with
  280,000 leases held. The report has `sender_lag_ms`, so that such a run is not taken for a measurement of the cluster.
- On separate machines, a site that could hear no other was still in its clients' reach. Each of its two nodes took 6 s to answer 503, by when
  the other was no longer barred. So calls went to and fro for all 20 s, and never tried the sound nodes on their list. A node that is slow to fail a call
  now comes last for that call. Rotating after every failure would have taken calls to distant nodes in each election and overload.

## One holder for an ID

Two `run`s of one ID both ran, since the second looked like a retry.

| option | why not, or why |
| --- | --- |
| A lock file | It works on one machine, and an overlapping retry is often on another. |
| Tell the first submit from a repeat in the reply | A holder whose first reply was lost would be locked out of its own lease. |
| A holder in the lease, claimed by a new log record | It needs a feature level, and a second commit before any work starts. |
| A random label in the query | Chosen. The log already tells equal queries from different ones, on old clusters too. |

The label would have made a plain submit of the same query a 409, and broken `explain`. So a query that names no holder
repeats any holder's. `load` and the fault tests make their own IDs and send no label, which keeps their traffic as it was.

## A jar that sits beside Spark

Spark 4.0 has Netty 4.1 and Jackson 2.18, and the client needs 4.2 and 2.23. The JDK's HTTP client would have made the
artifact small, but it cannot ration connections or dials, which the client's behaviour under overload rests on, and that
was not worth measuring again. The standalone jar renames the libraries instead. It has no dependencies, but it is 10 MB.

## Following a speed

A floor under 1 is safe only if the program slows down, and the client cannot see whether it does.

| option | why not, or why |
| --- | --- |
| Always ask for the speed | A program that never looks would claim spare, ignore its loss, and report a false `full_speed_s`. |
| Begin to ask at the first `speed()` | One line of logging would count as a promise. It also comes after the submit, which is too late for a default deadline. |
| Never ask, and say in the docs that the program is at its floor | It would run at full speed on others' cores. |
| An option on the client | Chosen. Without it the client refuses a deadline, and never hands over part of a reservation. |

A tenant's `default_deadline` reaches programs that never asked for one. No client can opt out of it by itself:

- `finish_within_s` equal to `duration_s` gives a floor of 1 or else 0. It also changes how the query waits, and older nodes refuse the field.
- Replacing the query with a full one changes its ID, so `cancel` and `resume` would miss it.
- Running at full speed until spare is taken back would end a job at each lost answer.

So the holder's name says whether it follows speeds: it then ends in `+speed`. Every earlier client's `reserve` names a holder without that.

One timer asks for all of a client's queries, so that they share batches. With the holder's own node paused, Java stayed at full speed.
Python leaves a silent node only after 3 s, so it was at its floor for 1.6 s.

Both clients counted their patience from `max_wait_s`, and so failed a query that its tenant's `default_max_wait_s` kept waiting for longer.
A default deadline would have done the same. A 202 now counts as an answer.

## Slowing a command that knows nothing of it

`nice` caps nothing, and a cgroup's `cpu.max` needs privileges and a count of cores. So `run` pauses the command, as cpulimit does.

- The command stays in `run`'s process group, so that the terminal and Ctrl-C work as before. Its processes are signalled one by one.
- The watchdog does the pausing. In `run` itself, a freeze would leave the command at full speed until its lease ended.
- Java cannot send SIGSTOP. One shell sends all the signals, and resumes what it paused when its input ends, so killing the watchdog leaves nothing paused.
- There is no fixed cycle. The command is paused when it is 50 ms ahead, which makes up for late timers on a busy machine.
- The kernel sends SIGHUP to a group that becomes orphaned while a member is paused. So the watchdog ignores that signal.

A single process ran for 0.51 of the time at speed 0.5, and 0.26 at 0.25. Short-lived children were harder. The trial was a script that runs
40 children of 0.11 s in turn, against a scripted node, on a machine with 500 processes and a load average over 100. Each design ran once:

| how new children are found | real speed at 0.5 | at 0.25 |
| --- | --- | --- |
| a listing of all processes twice a second | 0.60 | 0.39 |
| the same, and at each pause | 0.63 | 0.36 |
| `/proc/PID/task/*/children` at each pause | 0.52 | 0.26 |

The second was the first guess. It gained nothing, since a listing took 30 to 100 ms, and the new child ran on meanwhile.
