# NEW5278. With weights, a waiting plain query keeps more than a tenth of a site idle

Status: open

**Left by** the fix of [AC11](bug-AC11-with-weights-a-waiting-preemptible-job-keeps.md), which covers only preemptible waiters. The manual of 0.6.0 said that up to a tenth of the capacity is kept for a waiting tenant. The code keeps room for one of its queries besides, and the manual now says so.

That is a weaker promise, and no fix. But a tenth alone would never fit a larger query, so the cure may be to keep the larger of the two. It has no expected failure yet.
