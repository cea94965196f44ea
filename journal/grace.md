# A cell's grace: how a restore knows that the old cell has stopped

## The problem

A [restore](restore.md) gives a silent cell's sites and shares away. If the cell is only cut off, it still renews leases, and the same room is promised twice ([GR1](bugs/bug-GR1-restore-of-a-cell-that-runs-on.md)).

The restore cannot tell "destroyed" from "cut off". The old cell cannot tell "the store is down" from "I have been restored". So one of the two must give way after a time that both know.

## The design

The archive is the arbiter, since every restore must reach it. A look that finds no restore there gives the cell its **grace**, a day by default. No `remaining_s` reaches beyond it.
The restore leaves a mark that stops further grace, waits for the period, and then fences the cell. The new generation has nothing left to wait for.

- The first leader writes the period into the archive, and all obey that. Replicas' files could disagree, and a shorter period would not bind a replica that never heard of it.
- The log's first archive mark binds the cell, so a mistyped URL stops nothing. The leader then notes the binding in the archive, with the longest lease from before. A restore waits for that lease too.
- A look must see the period's note, or an unmounted folder would count as "no restore".
- Replicas tell each other their grace in their polls, and keep it in a file for the same boot. So restarts and single reboots cost nothing while the store is down.
- The mark can be lifted until the fence, so a cell that comes back during the wait goes on.

There is no new record in the log, and no Spin model: it is an ordinary lease with one grantor.

## What it costs

- A store that is down for longer than the grace stops its cells, and so does a cut of that length between a cell and its store.
- A cell whose replicas have all rebooted answers no ID until it reaches its store.
- A restore takes as long as the grace. Old IDs used to be answered at once, while the sites were withheld for a day by default.
- Each replica lists one small folder once a minute, or 50 times in a shorter period.

## Options that lost

They were argued, and not built.

| option | why not |
| --- | --- |
| Remove `--leases-end-in`, and always wait a day. | The old cell renews for ever, so no wait is enough. |
| Ask for `--stopped-for-good`, and record the longest lease. | The promise would still rest on a word about machines that the operator cannot reach. |
| Fence at once, and let the new generation wait. | The fence itself frees the old cell's shares of quotas, and ends its budgets with the day. Fences spread by gossip, with no time attached. |
| Let sites' agents be the arbiters. | A lost region's agents are replaced too, and quotas have no agent. |
| Let other cells give grace. | Two cells that are cut off together keep each other going, and an only cell has none. |
| A fixed grace of some minutes. | Every outage of the store would stop the cluster. Only the operator knows which of the two costs more. Either choice costs only time. |
| Carry the grace through a reboot by the date. | A date that is set back would overbook. |
