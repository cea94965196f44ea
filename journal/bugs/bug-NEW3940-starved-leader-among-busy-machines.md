# NEW3940. A starved leader holds on if the other replicas' cores are never idle

Status: open

docs/storage.md says that a leader hands over, if another replica is fit, when other work keeps it waiting for a core half of the time.
At 2a687aec, a leader whose thread waited 91 to 93% of the time kept the lead for the 20 s that were watched, in 4 of 6 tries. No answer was wrong.

To repeat it, pin the leader of five to a core with six busy loops, each in its own session, while other work fills the followers' three cores. Send 100 queries a second.
In the two misses that measured it, the followers' cores were 0 to 5% idle, and they reported 0.14 to 0.26 obtainable cores against the leader's 0.14.
With those cores 10 to 17% idle, the leader handed over in 9 s. It also did once, in 4 s, with them 2% idle, and its successor then waited only 18% of the time.

The likely cause: `Starvation` needs a follower that can obtain 1.5 times the leader's cores, and `CoreMeter` counts only what a process uses and what is idle.
It leaves out the fair share that a follower would win on a busy machine. The manual does not state that condition.

`faults starved-leader` FAILED in that way once, with work of the lowest priority and a build on its followers' cores. 100 of its 300 holders lost their leases.
