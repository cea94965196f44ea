# MA50. Relay reads go on for a second after a cancel, at full spare speed

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

A relay asks about a lease once a second, and 200 MB passed in that time. The manual says so, but the test that failed now allows 30 s, where its reviewer asked for 3.

**Where it was admitted.** `journal/bugs/bug-NEW3807-read-outruns-its-cancellation.md` ("not a bug"), commit bfb7e5a7

**The code.** `runtime/relay/src/main/java/dev/tollgate/relay/LeaseWatch.java`.

**It takes** plain use.

**A cure to try.** Test the bound of about a second in virtual time.
