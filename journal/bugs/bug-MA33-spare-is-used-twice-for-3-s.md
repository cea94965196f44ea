# MA33. Spare is used twice for 3 s, or longer if a leader dies

Status: open

**Found by** a model that read the manual, the journal and the code of 0.6.0.

After an admission, or when spare changes hands, a site or link is asked for more than it has for up to 3 s. That now holds for guaranteed cores too. If a leader dies within 125 ms of a booking, the 3 s begin only at its successor's first probe, so they have no bound.

**Where it was admitted.** `docs/guarantees.md`, `docs/deadlines.md`, `journal/spare-sites.md`, `journal/lending-guarantees.md`, `journal/bugs/bug-GR3-spare-changes-hands-and-a-fence-goes-unheard.md`

**The code.** Code read. `core/admission/src/main/java/dev/tollgate/admission/liveness/ReservationReports.java:21,90-96`, `core/spare/src/main/java/dev/tollgate/spare/sites/SiteReservations.java:106-117`.

**It takes** plain use for 3 s, and an ordinary fault for more.

**A cure to try.** Admit only on a probe that carried the booking's report. Offer a tenant the choice not to lend its guarantee.
