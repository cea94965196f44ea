# Operations: what the trials found

## The set-up

Six sites in two cells from `tollgate configure`, with TLS and tokens, a loopback address for each host, and Prometheus
2.42 scraping every node. The load was 20 queries a second of `day`. The runbook's commands ran with shell functions in
place of `ssh`, `systemctl` and `runuser`, so the systemd unit and file ownership were not tried. The machine's load
average was 20 to 75. Each trial ran once, and listed no outages, so its audit covers the first three promises.

| trial | result |
| --- | --- |
| Upgrade from 7d57a0b to the next build (7bc5219 with the topology command), one agent a site | Audit passed. 158 of 2,024 queries were `unreachable`, in the seconds when agents restarted. |
| Upgrade from 4ce75f8 to 0e8c158, two agents a site | Audit passed. None of 2,643 was `unreachable`. |
| Upgrades from d99493d to 6d7e905 and to a226d60, two agents a site, at load averages of about 100 and 170 | Both audits passed. 7 of 5,826 and 16 of 6,411 were `unreachable`. |
| All nodes of d99493d killed after 200,160 decisions, and started as a226d60 | All 392,747 events and the usage report were the same, a held lease was still held, and the audit passed. |
| A site and the other cell's leader killed together; that leader's host replaced; a replica restored from a 2-minute-old backup | Audit passed on 3,063 queries, with no lease lost. The longest wait was 4.1 s. |
| A site retired, a second replica restarted while the first was gone, the override, and a stand-in host | The cell stopped as documented, and the longest wait was 13.8 s. Audit passed. |
| A cell killed and fenced | Its loans were back within 74 s of the fence. The other cell's history passed; the audit was incomplete, as the lost history cannot be read. |
| In a local cluster of one cell: all replicas killed, two disks emptied, and the override at those two | All three waited until the override. The surviving one then led, and knew the earlier query. |
| The last cell restored whole from one backup | It decided again in 10 s, and had forgotten the query that came after the backup. |

## An upgrade that could not roll

dff7de7 packed queries in the binary form. The new build opened the old data: after stopping all 18 nodes and starting
them again, which took 18 s, the audit of the earlier records passed. But an old leader could not read a new agent's
queries, and that agent's `/health` still said 200, because a sync carries no query. A loop that trusted `/health` would
have gone on through every agent, and taken the whole service down.

So `roll` starts with the agents, which store nothing, and asks each restarted node for a quote. With the two builds
mixed, it stopped at the first agent. It cannot catch a change in the log's form alone. Nodes do not negotiate a format,
so a release that changes one must read it one release before it writes it, or be installed with a full stop.

The install steps unpacked into `/opt/tollgate` itself, so an upgrade would have replaced jars under running JVMs. Each
release now has its own folder, behind a link.

## Alerts

Cell down, replica missing, agent down, site and link unreachable, file refused and requests failing all fired in the
real Prometheus. The cell's alert was pending within 10 s of the kill, and a lost site's was too, with no traffic at all.
Slow renewals got as far as pending. The rest are tested only with `promtool`. None fired during the two upgrades.

- `tollgate_replica_leads` is no sign that a cell works, since a cut-off leader may still believe it. The rule uses
  `tollgate_cell_events`, which a leader reports only after committing a record for that scrape.
- The p99 of submits includes the waiting that queries ask for, so the rule on speed watches renewals.

## When is a site empty?

"Nothing reserved" is not enough: another cell may hold an idle loan of the site, or its owner may not have heard of the
change yet. `topology` asks that the owner reports the new capacity, and that its reservations and all its loans fit in
that. The test holds the last query at the site from the other cell.

## A fenced cell's quotas

A quota's owner follows from its index, so it cannot move. After the fence, the tenant was admitted once more on the idle
loan, and then refused as `unreachable`. Removing the limit cured it. Moving the quota would need a new resource with a
fresh count, and a stored owner. That is not built: `fence` and the preview name each such quota instead.

## The web page

At 100 sites in 10 regions the rings were readable at the first look, but 520 half-links hid the regions' names and the
few busy links. Idle links now fade, and names are drawn over them. Three faults were found by reading the code: the
redraw each second replaced the element under a tooltip or a click, a draining site showed 0% however much still ran
there, and the topology was read again only when a site was added.
