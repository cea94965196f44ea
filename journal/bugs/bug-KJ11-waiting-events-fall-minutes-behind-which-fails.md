# KJ11. Waiting events fall minutes behind, which fails the full trial

Status: open

**Found by** a model, on real processes of 0.6.0. Codes such as C1 number the tester's list of the manual's promises.

- **Promise.** KU6, and KU17.
- **The full trial,** run once, on cores that were heavily oversubscribed. The 1,000 Jobs ended, in 920 s, and three cases passed. The fourth, `waiting_jobs_say_why_and_can_be_edited_or_deleted`, failed: its Job got no event in 120 s. The other 19 cases and the checker never ran.
  In etcd, the last events had been made at 16:20:41 and written at 16:30:10, for Jobs that had been deleted minutes before.
- **Steps** (`late_events.py`). Calls to the API server take 200 ms. Let 400 Jobs wait, delete them, and create one that must wait. **Got:** its first event came after 122 s.
- **Repeats.** 2 of 2 by the script, and once in the trial. The control was told in 4 s.
- **Cause.** `Events` has one thread and a queue of 100,000 for waits. Each waiting Job may add one every 30 s, and none is dropped when it is superseded or its Job has gone. So the queue grows whenever the Jobs whose reason changes outnumber 30 s divided by a write's time.
- **Cure.** Keep only each Job's latest, skip Jobs that no longer wait, and write first reasons first.
