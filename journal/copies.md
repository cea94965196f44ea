# Choosing copies

## The problem

With links as the bottleneck, better prices gain little, and a trial showed that copies of hot days gain a lot. The
advice must come from the past, hold on the future, and say truthfully what it will gain.

All figures are for two hours of traffic that follow two hours of learning: 12 sites, 480 tables of 365 days, 50,000 GB a
site, and four reads in five within a week. The design was worked out on seed 2. Seed 1 was kept for the result.

## The design

A replay keeps its prices. A sketch of the planner then prices each sampled read with a copy at every site, in one backward
search, and a greedy pass fills the disks. Asking the real planner would take a plan for each read and site, and its verdict
gives only the cost above an idle estate. Each round chooses every copy anew, at a mix of the rounds' prices, so that an
early choice can be undone.

## What was tried

Refused on the future, seed 2, before the prices' last refit. Another random sample alone moves a figure by 0.01 to 0.02.

| variant | `ocean` | `day` |
| --- | --- | --- |
| no copies (on the past) | 11.47% | 1.29% |
| **as built**, two samples | 1.135, 1.127 | 0.648, 0.654 |
| two rounds, five rounds (not three) | 1.173, 1.124 to 1.148 | |
| only copies of seven days | 1.152 | 0.651 |
| the sketch's steepness 1, 8 (not 4) | 1.133, 1.145 | 0.653, 0.649 |
| credit past a refusal 0, 1 (not 0.3) | 1.161, 1.148 | 0.655, 0.649 |
| the first round weighs 1 (not 0.1) | 1.148 | 0.653, and a bill 5% higher |
| dollars weigh ten times as much | 1.184 | 0.647 |
| chosen on the future itself | 1.056 | 0.654 |

The choice is flat in every setting, and knowing the future gains 7% at most. What is left is up to the prices: the same
method gave 0.93% and 0.59% under the first release's.

- **Shrinkage lost.** We guessed that the luck of a few large joins cost several percent, and drew each table's gain toward
  that of the tables kept at the same sites. It gave 1.164% for 1.173% on `ocean`, and 0.442% for 0.445% on 100 sites. It is
  in cacfd82.
- **Pricing every join again after each copy** had not finished one selection on 100 sites after minutes. Doing so in
  growing batches takes 20 s, and took refusals there from 1.8% to 0.45%. That advice has 22,000 copies, many of them
  resting on a few reads.
- **The check.** We did not simply hold out the last quarter, since its traffic is not that of the whole. Letting each half
  meet the other's copies was too gloomy: 1.11% predicted for 0.87%. Quarters predict 1.02%, but see less of a drift. The
  prices at which a part's copies are chosen come from replays of the whole trace, which is a small leak.

## The result, on seed 1

| | no copies (on the past) | predicted | refused | work | bill with upkeep | target |
| --- | --- | --- | --- | --- | --- | --- |
| `ocean` | 11.2% | 1.02% | 0.88% | 96.2% | $29,484 | 0.8%, 94%, $28,500 |
| `day` | 0.93% | 0.59% | 0.57% | 89.0% | $8,672 | 0.55%, 88%, $12,800 |
| `ocean`, half the reads within 30 days | 11.2% | 6.47% | 6.30% | 79.4% | $31,056 | |

Both refusal targets and `ocean`'s bill are missed. Each run took about three minutes of processor time. On `storm`, checked
by halves, 10.9% was predicted and 11.0% came. On a live cluster of 12 sites, advice from 150 s of its history predicted
1.17%, and refusals fell from 11.0% to 1.15% on later traffic.

## The speed of replay

The aim was twice the speed, and it was missed. Side by side on a busy machine, 240,000 queries of `day` took 36 s against
the first release's 41 s. Reading and writing moved to another thread, and the new prices dropped a quarter of the old
profile, but the leaders have since gained work. What is left is flat: planning is a tenth, and the rest is the messages of
probes, news and commits. A four-way heap on plain arrays for the scheduler took no smaller share of the profile, and was
dropped. Twice the speed would need a replay that skips those messages, and so is no longer the cluster's own code.
