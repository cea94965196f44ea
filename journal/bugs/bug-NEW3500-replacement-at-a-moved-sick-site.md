# NEW3500. A replacement is admitted at a site with no healthy cores, just as the site moves

Status: fixed

Seed 5003500 of the simulation broke the fourth promise. A site had lost all its workers, and its cell gave it to another. Within a round trip of that, a query replaced one that ran there, and was admitted, though its own probe had reported 0 healthy cores.

**Cause.** The replacement carried the old query's room over from the site's closed index, so it booked nothing. `Takeovers.overdrawn` compared a query's cores with the site's health only where it took room over under the same index. Here it asked instead whether the new index was overused, and until the heir's first figures arrive, that index seems unused.

**Wrong guesses.** The message spoke of the proof's age, so I first suspected the invariant's clock. My first test moved the site and waited 5 s, and passed without the fix.

**Fix.** Every replacement has the one check of health, before the checks that depend on how it got its room.

**Test.** `MovedSitesHealthTest.norIsOneAdmittedJustAsTheSiteMovesAway`.
