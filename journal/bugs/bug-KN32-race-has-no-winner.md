# KN32. Three cells race for a site's last room, and none wins

Status: fixed

Three cells ask at once for a site's last 20 cores, while idle loans are out. With round trips of 80 to 180 ms, all three got `no_capacity` in 26 of 30 races. With no delay, or in turn, one always won.

**Found by** a model's reading. A tester that was a model then showed it on real processes.

**Cause.** The owner and a borrower each counted the other's part as taken, found the rest too little, and gave up at the same moment. Both then saw the room free, and collided again. Only two borrowers had a rule for who gives way.

**Fix.** The owner does not give up for room that a borrower holds only as part of a booking which still lacks more (`ResourceState.tentative`, in `Earmarks.review`). It lends nothing while it lacks, so those borrowers must give way.

**Test.** `FalseRefusalsTest.ofThreeCellsThatRaceForTheLastRoomOneIsAdmitted`: 40 races each for a site, a site with a guarantee and a quota, with the three queries up to 0.2 s apart. Without the fix, the first race of each has no winner.

**Run again.** On real processes, each of 15 races had a winner.

**Cost.** In a tie, the owner's query wins whatever the values are.
