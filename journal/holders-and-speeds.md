# Which holders may be slowed, and how

## The problem

A floor under 1 is safe only if the holder keeps to its speed. One that never asks runs at full speed on part of a reservation, and no ledger can see that.
Reading the first version (a727598) showed one way to get there: a tenant's `default_deadline` applied to every query that named no holder, and so to every plain HTTP caller of the last release.

## Who consents

All were argued, not measured.

| option | why not |
| --- | --- |
| A holder's name that ends in `+speed`, or no name, takes the default | It was the first version. It reads a missing name as consent. |
| `can_slow` is true unless the query says otherwise | One line in the topology would then slow programs that know nothing of speeds. |
| `can_slow` is false unless the query says otherwise | A query that gives `finish_within_s` was written by someone who has read about floors. |
| A client that follows speeds adds `can_slow: true` | Every query of such a client would get 400 until the cluster's upgrade is over. |
| A client that follows no speeds refuses a deadline | It was the first version. Sending `can_slow: false` is as safe, and the query still gets its wait. |

So `can_slow` has three states. Left out, it is true only beside `finish_within_s`. The cost is that a tenant's default reaches only the queries that say `can_slow: true`.

## Slowing a command

| option | why not |
| --- | --- |
| A cgroup's `cpu.max` | It needs a delegated cgroup, which most jobs lack, and it does not slow transfers. |
| `run` itself sends the signals | A frozen `run` would leave its command at full speed, or paused for good. |
| Pausing only on request | It is the only way never to be wrong about `docker run` or `ssh`. But such work is already beyond the lease's reach, and the manual says so. |

The watchdog pauses the command, through a shell, since Java cannot send SIGSTOP. In the first version that shell resumed the command when the watchdog died.
With `run` killed too, the command then ran at full speed with no lease. Now the shell kills it.

## The clients

A node answers a speed from memory, so the Java client does not take that answer as a sign that the node reaches a leader. Otherwise two answers a second would hide a node that is cut off from the renewals.
For the same reason, the speeds of all sites share one batch: no cell can hold it up.
