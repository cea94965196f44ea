# NEW5461. Renewals for hundreds of lost sites hold every connection

Status: open

A Java client with five leases at each of 300 lost sites loses its 10 s leases in a sound cell. Leases of 30 s last, and with 150 lost sites all do. Without TLS, b067fadb kept them, with 1.5 s left.

**Found by** a model, as what the fix of [NEW5460](bug-NEW5460-a-lost-cell-costs-a-sound-cells-leases.md) leaves. `LostCellTest.notEvenIfItHasHundredsOfSites` shows it with fake nodes.

**Cause.** Each site has a lane of renewals, and each lane's first try keeps a connection for 11 s. Renewals may hold 192 connections to a node.

**Not tried.** Only a limited number of tries could be patient at once, and lanes that were last answered promptly could go before the others.
