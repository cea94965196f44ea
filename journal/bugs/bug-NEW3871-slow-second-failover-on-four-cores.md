# NEW3871. On four full cores, `faults restarts` waits up to 26 s for work to resume

Status: open

With its leader's site down, a cell loses another replica, and three of five are left. Healthy sites should take work within 10 s. On four cores of a full machine they often take longer. The audits were clean.

**Found by** `faults restarts`, seed 1, at 0d679432, at a load of 170 to 400. In 5 of 12 restarts of a replica, work took 10.9 to 18.9 s. The logs were not kept. A second run, at a load of 440, kept them, and missed 3 of its 15 targets. The rest of this page is about that run. Times count from the kill.

## What the logs show

The survivors did not wait for the killed replica: both times they had a leader before it listened again. The lead did not go to and fro. No replica gave it up or was found sick, and no wire between two survivors logged an end.

**16.7 s: an agent starts slowly.** No leader changed. The killed process was `ord`'s only agent, so refusing work at `ord` was right.

| s | |
|---|---|
| 9.8 | The new agent listens. |
| 12.4 | The test finds it ready. |
| 14.3 | The last of 19 refusals as `unreachable`. |
| 16.4 | `ord` admits. |

The same step took 6.4 and 7.3 s at two other times in the run.

**19.5 s: one election, then a slow new leader.** `ap-replica-2` was killed 2.5 s after it stood for the lost site's lead.

| s | |
|---|---|
| 0.7 | `ap-replica-3` stands in term 3. |
| 4.3 | It leads, with replicas 4 and 5. |
| 10.8, 11.6 | `nrt` and `sin` admit. |
| 17.2 | `bom`'s query, sent again at 10.9, is answered 202: not decided yet. |
| 19.2 | `bom` admits. Replica 2 starts to listen at the same moment, by chance: at 21.7 it still "neither votes nor answers". |

**25.6 s: a split vote, then a slow new leader.** The leader, `ap-replica-3`, was killed.

| s | |
|---|---|
| 1.1 | `ap-replica-2` stands in term 4. Its process has listened for only 16 s. |
| 1.4 | `ap-replica-4` stands in term 4 too. A winner needs all three votes, so neither can win. |
| 1.4 to 17.4 | No replica of the cell logs anything. |
| 17.4 | Replica 2 leads, in term 6. |
| 18.9 | Replica 3 listens. At 22.0 it still neither votes nor answers. |
| 20.0 to 22.3 | The three sites' queries get 503, after 6 to 7 s. The leader did admit them. |
| 24.4 to 25.2 | Their next queries are admitted. |

## Cause

**Lack of CPU shows in every step.** In those minutes a JVM took 10 to 19 s to listen. Admissions that did not involve the stalled cell took a median of 0.7 to 1.2 s, against 0.2 to 0.3 s a minute later. Two planned hand-backs, in cells with all five replicas up, left 3.6 and 4.5 s between epochs. A third, after the traffic, left 0.6 s. With retries, the stalled cell's clients also sent three to four times their usual submissions, which the new leader met first. The logs do not say how its first 7 s were spent.

**A split vote is dear, and lack of CPU makes one likely.** This part is read from the source, since only the start of term 4 is logged.

1. `ElectionTimer` gives a better-ranked replica 250 ms and one poll's time to stand first. A starved one may need longer to store its term and ask for votes.
2. The lost site neither grants nor refuses, so the election lasts until it times out.
3. An election begun by `LocalLog.standNow` has no pre-vote, so Ratis goes straight on to the next term. `allowsElection` refuses that one's requests, but the term is spent. That would be term 5.
4. The others adopt the spent term and count it as a failed election. That doubles the silence that they wait for, to 2.2 s, and doubles the next election's timeouts.
5. No log has an entry of the present term, so `canStandNow` is false. The next election waits for Ratis's own timer, and `ElectionTimer` does not log it.

By the constants, that adds about 4 to 7 s on idle cores. Slow polls lengthen the timeouts further. 0.5.0 has the same rules.

**Right.** Work within 10 s. Nothing was changed, because the doubling is what lets slow disks elect a leader (NEW53). Next:

- Log each election that `grantsPreVote` allows, and each adopted term.
- Force a split vote among three of five in a test, with one of the lost two silent, and time it.
- Then try not counting a term in which no vote was asked for.
- Run the scenario with cores to spare. No such run of this build was examined.

**No expected failure.** It is a timing, which `faults restarts` reports as a missed target.

## A failure, and a worse miss

Both were at 2a687aec, each on four cores, beside five other such clusters at a load of 340 to 440.

- **`each-site` FAILED.** Without ams, `eu` began its election after 1.1 s, but its winner led only 5.9 s later. Sites took work after 9.2 s, and 3 of 11 leases of 10 s ran out. The other eleven losses cost no lease, and the audit was clean.
- **`failover`** took 56.9, 15.1 and 5.5 s for its first three kills, and 1.6 to 4.8 s for the rest. The cluster was cold and behind its traffic at first, and another build shared its cores.

So a new leader's first seconds are the common part. They were not profiled.
