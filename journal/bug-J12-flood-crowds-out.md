# J12. Posts that never start crowd out Trino's statements

A flood of posts with bad credentials can still get a real statement refused, if it comes from that user's own address, under the
user's name or under ever new ones.

Status: open

**Found by.** A reading of the code.

**How it showed.** A steady flood kept the gate's queue full, and real statements were refused after 10 s.

**Cause.** The gateway asks the router before Trino checks credentials, and the queue was first come, first served.

**Fix.** In part. A user whose last statement from the same address started goes first, and then the users and addresses with the
fewest posts in the gate. So a flood from another address, or under one other name, crowds out nobody. The rest cannot be told
from real posts without their credentials.

**Test.** `SiteWatchTest.aSteadyFloodDoesNotCrowdOutANewUser`. `aFloodFromTheSameAddressUnderEverNewNames...` is the expected
failure.

**The first case again.** On the real gateway and Trino, while twelve threads posted with bad credentials under one other name,
six real statements of six ran. The fault itself, and what is left of it, were shown only in the router's tests.

**What else was tried or weighed.** The router could try each post's credentials at Trino first. It would then see every password,
and a Kerberos ticket cannot be used twice. That was not built.
