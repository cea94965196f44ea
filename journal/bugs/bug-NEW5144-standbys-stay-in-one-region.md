# `--survive region` leaves earlier standbys in one region, and they are lost with it

Status: open

Rank 2: after a region's loss the cell stays at three voters, where any restart stops it. It takes two documented changes, and the fault that they are for.

Found by a tester that was a model, on real processes.

**The promise.** "With `--standbys 3`, each of three regions gets one, so a cell has five voters again whichever region it loses." "You can add either to a running cluster" (standbys.md).

**Steps.**

1. Three regions of four sites each. `configure --standbys 3`. The voters fill the home region, so all three standbys go to the nearest other region.
2. Later, `configure --survive region`. Two voters move, and no standby does. Nothing warns.
3. That other region is lost, with two voters and all three standbys.

The cell stays at three voters. With a cell in each region, all three cells' standbys are placed so, two cells' in the same region. With two or three sites in a region, no cell has a standby in its home region.

**Cause.** `SitePicker.standbys` keeps every standby that is placed, and `ReplicaSites.with` does not look at them when `survive` changes. No option moves one, and `--standbys` cannot be lowered.

**A cure to try.** Any standby may vote by now, so moving one is not safe (see the moved standby that emptied most voters). Add standbys until each region has one, or refuse, and name the `--standbys` that would do. `status` should report a region whose loss would leave too few standbys.

**Script.** `testing/bugs/scripts/standbys_in_one_region.py`. The control gives both options at once.

It showed in 2 of 2 runs, and the control held.
