# NEW5270. In a large cell, a group hears late which of its leases need a lost site

Status: open

**Made by** [a fix for a leader's loss](../a-leaders-loss.md#1-a-new-leader-unpacked-every-lease-more-than-once), and kept since the stall was worse.

The leader looks at 1,000 placements in each sweep. So after a site or link is lost, or after an election while one is down, a group's `down` can leave out a lease for a second for each 10,000 leases of the cell. A lease that is renewed by itself hears at once.

**A cure to try.** Keep with each lease a mask of the sites that it passes, and unpack only those that match.

`GroupsTest.everyMemberOfALargeGroupHearsAtOnce` is expected to fail.
