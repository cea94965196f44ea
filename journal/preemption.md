# Preemption without revoking anything

## The problem

A query of value 1,000,000 was refused at a full site. With two guarantees of 50 cores on an idle site of 100, a query of 60 was `never_fits`. Other schedulers cure both by evicting work, but our ledger revokes nothing.
So preemptible work holds only spare, which sites already take back within 3 s. That left three questions: how to treat work that cannot slow, what to stop, and who gets an idle guarantee.
One design was built. The options below were argued, unless they give a result. [Another entry](preemptible-on-traces.md) has the figures on the public traces.

## What may stop rigid work

| option | verdict |
| --- | --- |
| Round a share's speed down to 1 or 0 | The least code. But any better rank, or another tenant's fair part, would throw away hours of work only to speed up a query that is on time already. |
| A more valuable preemptible query too, as in Kueue | The leader would need the values of other cells' jobs to know whether to admit it. A query that matters that much can reserve. |
| **Only a reservation, or a loss of capacity** | One rule to explain. The cost is that weights and lending order only the starts of rigid jobs, and a query that was refused a floor may wait behind one. |

## Which jobs

Going from the highest value down, a site keeps each job that still fits. So a cheap job that would not have been enough is spared. Among equal values, keeping the largest first stops 66 cores of jobs of 34, 33 and 33
when 34 would do, so that choice is compared with the smallest single job that is enough.

**A wrong guess.** At first a site stopped the jobs that it had granted, but not yet heard to run, before all others, since they had no work to lose. The simulation failed on over 40 of 300 seeds: a holder starts
on its first answer, up to a round before the site hears of it. Grants now count by their value too.

A grant cannot simply go to the first claim, either. Two jobs that each got one of two sites would give them up and swap them for ever. So a site's offer goes by rank alone, and only its grant by what is free.

## Who stops it

The holder does, and then cancels. A cancellation by the leader would free the tenant's quota while the work might still run. The clients treat the end of a grant as the end of the lease, so `run`'s watchdog,
Python's forked children, the workers and Spark needed little of their own.

**The first run of `faults borrowing` failed.** The borrower's cell was down for 25 s, the Java client gave up its cancellation after its patience of 20 s, and the lease did not end as cancelled. It now repeats the call while the lease lasts.
The second run passed, but its outage lasted only 19 s, so only the client's `PreemptionTest` shows that repair. The Python client cancels when its block ends, and leaves the lease to expire after 10 s of trying.

## A tenant's flag, and programs that know nothing of speeds

| option | verdict |
| --- | --- |
| Refuse its queries unless they say `preemptible` too | Safe, but the flag would only be a check, and every program would have to change. |
| **Admit them as rigid** | The clients, Spark and the Trino router then obey with no setting. A program that never asks for its speed runs unreserved, which the manual says. |

## Keeping out of a reservation's way

Prices leave preemptible work out, or batch would price the urgent query away. But prices also steer, so a reservation could stop a job at one site while another had room. A plan that would displace rigid work is
therefore made again on the room beside that work, and the second plan is taken if its bill is no higher.

The end of a query on spare releases nothing, so the waiting line never heard of it, and a waiter could nap for up to 20 s beside idle cores. Preemptible waiters are now woken when the demand for spare falls.

## Idle guarantees

They were already spare, since nothing is reserved of them. What was missing was the order. Pools of spare for each guarantee would have needed a second kind of share. Instead a loan is added to the tenant's fair part,
which it has whatever its rank. The owner's probe lists the 100 largest idle guarantees, up to 0.2 s old. A wrong list changes only who is first, never how much is given out.

## What was measured

These ran on four cores of a busy 32-core virtual machine, once each.

| run | result |
| --- | --- |
| Real Spark, with a preemptible statement | It gave its cores back 1.1 s after another query was admitted, and its rows were plain Spark's. |
| The real Trino gateway | A tagged query was killed for a reservation, its error gave the reason, and its lease was cancelled. |
| `faults borrowing`, both runs | In 9,740 looks at a holder, spare was always taken back within 3 s. |

## What is left

[A later entry](rigid-stops.md) changed when a job is stopped.

- A rigid job dies with any 2 s gap in its speeds. A longer grant would break the 3 s.
- Nothing stops a Trino query while the router is down.
- Each site chooses its victims alone, so a reservation at two sites may stop two jobs where one that uses both would do.
- `replay` does not start a stopped query again. Its baselines ignore `preemptible`, and its report counts stopped queries only if some query has a deadline.
