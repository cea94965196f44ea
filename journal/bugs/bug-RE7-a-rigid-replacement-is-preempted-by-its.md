# RE7. A rigid replacement is preempted by its predecessor's kept room

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

**Rank 2.**

- **Promise.** K9: the holder has `time_to_move_s` to call `moved()`. F19: rigid work is not stopped on an idle site.
- **Steps.** On an idle site of 100 cores, replace a reservation of 80 cores by a preemptible query of 70, and call `moved()` after 5 s. `rigid_replacement.py`
- **Expected** it runs on. **Got** `Preempted` 2.1 s into its 27 s.
- **Repeats.** 3 of 3. With `moved()` at once, or with a rigid old query, it runs on.
- **Cause.** The old room stays reserved until `moved()`, so the site offers the new query no spare. `Reservation.replace` allows it only `TAKEOVER_S`, and Java's `SpeedKeeper.takeOver` the same 2 s (only read).
- **Cure.** Let a replacement run in its predecessor's kept room, as "the two share the larger reservation" says. Or give 2 s as its time to move.
