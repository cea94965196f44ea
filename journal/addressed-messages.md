# Every message names its recipient

## The problem

[W1](bugs/bug-W1-stray-gossip.md) was one case of a kind. Only `Ask` named a cell, and by its number. Any other message was taken by whoever held the address: gossip by another
cell, a crossing by another site's agent, an echo by another leader, and a witness's note by a twin cluster's cell of the same number.

## The address

A `Recipient` is the cluster's ID, the node's name, its cell or site, and the cell's generation. The mesh carries only `Packet`s, and `Addressing` makes and checks all of them.

| option | why not |
| --- | --- |
| A receiver field in `Gossip` | It mends one kind of message, and the next kind forgets it. |
| A handshake on each connection | It saves about 70 bytes a message. But release 0.3.0 closes a connection on a kind that it does not know, and a node's cluster and generation can become known while a connection is open. |
| A new `Envelope` that wraps the others, from level 3 on | Nodes learn of the level at different times, and an agent that restarts on a level 2 founding would not know to use it. |
| The node's name in its certificate | Loopback clusters have no TLS, and it says nothing of the generation. |

So the header is written as one more field of the envelope, which the old release skips. New nodes address their messages from their first start, and only dropping those with no
address waits for level 3. A dropped packet is bounced. Without that, a sender keeps using a connection that looks sound until it next asks who leads, up to 10 s later.

## Twins, and a cell that is founded anew

My first plan had no ID for the cluster, only generations. It fails on one pair of cases that look the same to the receiver: a message for this cell with another generation.

- From a twin cluster, it must be ignored.
- From its own cluster, it shows that this cell was founded anew on empty disks. The cell must stop, or it decides every ID again.

Only an ID from outside the logs tells them apart. `configure` and `up` draw it, and it is part of the founding, so a replica refuses a folder that was founded under another. In the
second case, everything is dropped but `WhoLeads`, which carries what the sender has seen. That stops the cell as before. The same exception lets nodes follow a cell through an override on
empty disks, after which its generation is new: the generation travels with the furthest commit seen, and an override begins a later block of terms. A restore as a new
generation can do the same, and messages that were addressed to the old log will not reach the new one.

An upgraded cluster has no ID in its files, so the raise to level 3 logs one. A raise can be lost after agents have learnt of it, and the second must agree. At first I relied
on the first cell's generation for that, which [an override changes](bugs/bug-NEW490-second-cluster-id.md). Now the raise asks the nodes. They keep the ID in `NAME.seen.found`, in longer lines that are written only once there is no way back.

What either side does not know yet is not compared. To refuse instead would cost seconds of unanswered probes as the level rises, and would gain nothing: a node that knows no ID
learns one from the addresses in its own `peers`, and would pass on its second try.

## A cell that was already stopped

`WentBack` did not record its evidence, so a false stop and a true one look alike. The check has to be made again, and three things stood in the way.

| obstacle | answer |
| --- | --- |
| A lineage keeps 8 epochs, and an older mark passes. A cell that has truly gone back would resume after 8 elections. | Applying `WentBack` keeps the lineage of that moment. An old log tail yields it on replay. After an old checkpoint it is missing, and the mark must then be found in the present lineage. |
| The one cell that knew may have been fenced since. | Every cell that stood at the stop must vouch. |
| Swapped seats can stop two cells, and a stopped cell sent nothing. | It now sends its status in a field of its own. The old release ignores gossip that has no `status`. |

The level cannot rise while a cell is silent, so resuming needs no new record: each leader makes the check for itself, and logs `StopLifted` once level 3 allows. A stop by addressed gossip is marked
`certain`, and is never lifted. An operator's command to clear the flag lost, since an operator cannot tell the two kinds of stop apart either.

So a sound cell stays stopped, and must be fenced, in two cases:

- Another cell has been fenced since it stopped.
- It stayed stopped on 0.3.0 for some hours, until a checkpoint, and either some cell is fenced or it has had eight elections since.

## Not covered

Raft's own traffic already names its group and peer, and compares origins. An agent's roll call names its worker, which has no metrics and only logs a stray one. The test driver's notes to workers name no recipient. The hops between relays [name theirs in headers](bugs/bug-NEW530-hop-to-a-twin-cluster.md).

## Where the IDs are kept

`configure` and `up` give each new cluster a random `cluster_id`, which `GET /v1/topology` shows. A cell's **generation** is a
random number that its first records set. Other nodes learn it from the cell's answers, and keep it in `NAME.seen.found`. What a node has not learnt yet is not compared.

An upgraded cluster gets its ID once every node runs this release, and each node keeps that in `NAME.seen.found` too. If an override, a restore or a fence takes the level back, it rises again
under the ID that the nodes have. If every log and every such file is lost, the cluster that you then start is a new one. To go back from it to a backup of the first, stop every node, and delete those files.

A cluster that is started from a copy of another's files, as for a drill, has the same ID. So when a caller reports another log of a cell, a node believes that only once it has heard the same at an address
in its own `peers`. A stray node of the copy therefore does not stop the first cluster. Never give the copy an address that the first cluster's files list.

## A sound cell that 0.3.0 stopped

Release 0.3.0 could stop a sound cell as outdated, when a machine with an old configuration sent it another cell's gossip. Upgrade every replica of every cell. The stopped
cell asks the others how far they had seen its log come, and serves again within seconds if it has all of that. It stays stopped in these cases, and must be fenced:

- A cell that stood when it stopped has been fenced since.
- It took a checkpoint on the old release while it was stopped, which takes some hours, and either some cell is fenced or it has had eight elections since.
