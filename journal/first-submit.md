# Counting from the first submit

## The problem

The line is not durable, so a new leader took each waiting query for a new one. A query with a deadline of 400 s that had waited 200 s was given a floor of 0.25, where it needed 0.5,
or a floor when none could end it in time. A `max_wait_s` of 60 s became 100 s if the leader died after 40, and the line lost its order.

## Who knows how long it has waited

| option | verdict |
| --- | --- |
| Log each query that starts to wait. | It needs no client's help. But it adds a record for each waiter in overload, and a new leader cannot tell how old a record is without agreeing clocks. Not built. |
| A time of submission in the query. | It rests on clocks, and makes two tries of one query differ. |
| **The request says how long ago the first try was.** | Each hop adds what it measures on its own clock. Only time on the wire and in the leader's inbox is lost, and a floor allows 0.25 s for that. |

Three parties know. The client knows best, and sends `waited_s` once that is over 0.1 s, so a prompt submit is unchanged. A node adds the time for which it has held the request, as during an election.
It also remembers the submits that it has answered with 202, 429 or 503, for callers that do not say. The leader's 202 tells it the true age, or a caller behind a load balancer would lose a round of its nodes.

A header would have passed an old node unseen, but a batch needs a figure for each operation. So it is a parameter, and a client that gets 400 for it asks again without.

A caller can lie. That gains it what a shorter deadline or wait would, a better place among its own tenant's queries, and exact ties with other tenants.

An attempt now has two times. Proof of life, the intake and the wait for news count from its arrival at this leader, and all else from the first submit.
A query whose time ran out on the way still has one plan. It gets no floor, and a client gives it up at once if it is hopeless.

## On a cluster

Three sites, one of them full. Ten queries could each wait 60 s, half by `max_wait_s` and half by a deadline, and the leader was killed after 40 s. The Python client and `run` were calling the leader's own node.
The others repeated a bare PUT at one agent, a bare PUT at each agent in turn, and a batch. Eight were rejected after 60.2 to 60.3 s. `run` ended after 66 and 67 s, which includes starting Java on a busy machine.
