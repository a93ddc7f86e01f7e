# A reboot in one commit

A normal day's p99 was 58 to 62 ms against a target of 45, and all updates other than links coming up had 46. A switch that has lost power
signed its boot, waited for the receipt, and only then shook hands. Eight reboots in 12 s, with 20 to 39 links each, are over 2% of the updates,
so they alone set the p99. In one drill's history their links were saved 33 to 81 ms after the power came on, of which connecting was 2.

## Why an agent waited

An agent keeps no counter on disk. Two runs can therefore read the same certified boot B and both try for B+1: one that died young, and the next.
Only report 0 holds a nonce. The view takes any signed report with the next position, so a liar that kept the first run's reports could
commit some of each run's. That would drop a "down" and keep what follows it. A countersignature of the dead run would also name the live
run's boot, with a counter that could outrank its later "down".

## Designs

| Design | Commits | Why not |
|---|---|---|
| Shake hands during the boot, and report after its receipt | 2 | Saves only the handshake, 0.5 to 3 ms in that history |
| Every report names its boot's nonce, and voters check it | 1 | Changes which blocks are valid, so controllers could not be upgraded one at a time without a switch in the plan |
| Report 0 carries the links | 1 | The same: the first release refuses such a report |
| The agent syncs "I have tried B+1" to its disk, and skips a number that it has tried | 1 | A restored or cloned disk breaks it without a sign |
| **A claim of two reports** | 1 | Chosen |

Only the last was built. It is the third design in today's format. What protects a boot is not the nonce as such, but that a run signs a
*fixed* number of reports and then waits until the running hash shows them to be its own. That number need not be one.

## Safety

The rule: a run signs reports 0 and 1 of a boot. Report 1 holds only statements about its own ports. It signs no later report and no
countersignature until a receipt shows its own hash at report 1. That hash covers its nonce. Call such a run the boot's owner.

1. **A boot has at most one owner**, since one hash is certified at that position and nonces differ.
2. **Reports from 2 on are the owner's, and follow its own 0 and 1.** Nobody else signs any. So the stream is an exact prefix of that run's history.
3. **A boot with no owner ends at report 1.** It may be one run's nonce and another's report 1. The nonce changes no fact, so the view then holds
   the first statements of one run: a prefix again. Every run that is still alive sees a hash that is not its own, and tries the next number.
4. **No late "up" undoes a "down".** Of this end: a "down" is in the owner's stream, or in a later boot, or in the same report 1, and any rival's report 1
   has by then lost its position. Of the other end: it raised its counter to countersign, as always, and its later "down" outranks that.
5. **Only the owner countersigns under a boot.** Before that a run sends offers, which never reach the log, and a statement that answers one
   can be reported by this switch alone.
6. **Whoever signed an "up" still owes the "down".** A run that loses its claim shakes hands again under the next boot, and its survey reports dark ports.

All who try for one number must agree on the claim's length, or point 2 fails: an agent of the first release owns its boot at report 0. So the length
is two only if the certified nonce of the boot before starts with a mark, which only this agent writes. The other 96 bits stay random. In an upgrade the old runs'
boots are unmarked, so even a new run that a liar shows an old version signs only a nonce for any number that an old run could have tried.

**What is not covered is going back.** An old agent that follows a marked boot can meet a new one's report 1, if one of the two was stopped with
reports unsaved and a liar holds them. One of its reports is then replaced, and it raises `ErrStolenKey` and boots again if it is alive. The docs say to change only while settled.

Neighbours needed two things. A claim's offer is marked, and stands when it crosses one of the same price, since its sender cannot countersign. If the neighbour's
price is later, the claimant offers that instead. And a neighbour orders offers by counter within a boot, so a dead run's offer could make the owner's look old
for good. Counters 1 and 2 are kept for claims, and an owner starts at 3. A neighbour of the first release ignores the mark, and about half of its links take two commits.

## Checks

`TestRivalRunsNeverShareABoot` kills runs young, holds back all their reports, and commits them in random order. It demands point 2, and that some claims did mingle.
It passed 500 seeds, as did `TestRandomHistories`. With the agent changed to own its boot at report 0 it fails at seed 35.

I also ran both with a throwaway switch that made a run act as the first release. With releases mixed at random, `TestRandomHistories` passed 400 seeds.
The rival test passed 1,500 seeds of upgrades, and with changes in both directions failed at seed 319, which is the case above.

Later the first release's real package ran beside this one in the same tests. `TestRandomHistories` passed 1,000 seeds each with old neighbours and with upgrades,
and the rival test 300. With changes in both directions 5 of 1,000 histories never settled, so going back has a second hazard, which needs no liar. A new run offers counter 2
and dies before its claim is saved. The old run then owns that boot and offers counter 1, which the neighbour that countersigned takes for a late copy. If the old run's
price is the later one it never accepts the neighbour's offer either. Starting the old agent once more settled all five.

## Result

One run each of 12 s of `normal`, `--rtt 10,20,25`, on a machine shared with other work:

| | p50 | p99 | Worst 5 s | Links saved after power-on, ms |
|---|---|---|---|---|
| Two commits (66f5eca) | 28.7 | 59.6 | 78.2 | 33 to 81 |
| A claim of two reports | 28.0 | 40.5 | 43.1 | 27 to 47 |

Three later runs at 2744f28, with load averages of 50 to 160, gave p99s of 79, 212 and 52. Their slowest reports were mostly ordinary ones, bunched in a few slow spells of up to 400 ms. In the
last the rebooted switches' links were saved 25 to 52 ms after power-on. In the first, one switch missed the 15 ms with 8 of its 20 links, and one of those took 165 ms, I think for a repeated offer.

In the run of the table, report 1 was signed 2 to 3.5 ms after report 0, with all of the switch's links. It waits 15 ms at most, which is what a silent neighbour adds to the other links and to flows.
Links past the first 64, or with a round trip over 15 ms, still take two commits. So does the clearing of the old flows, which is one update a reboot.

I looked for fixed waits in the agent and the gateway as well, and found none on a report's path: it is signed, written, read and answered with no timer.

## The table, and far keys

In a national hurricane switches that boot were 5% of the updates and about 40% of those over 500 ms. Listing each update's wait by its kind showed two second commits.

- **The old flows were cleared only after the claim.** Report 1 now replaces the table if the switch has at most 16 flows, and under half of what the view holds. The argument above stands: report 1 is still a true
  prefix of one run's history. The survey after the claim goes by what the view then has, so it needs no new state.
- **With the nearest home down, the neighbours' keys came after the 15 ms**, and every link missed report 1. The switch now asks for them beside its enrolment, and gathers on while a neighbour has answered and only its key is missing.

I had expected neighbours that boot together, and cannot countersign, to matter. They were 14 of 5,505 links. In a fifth of `national-grid` they are a tenth, and take 132 ms against 63. Nothing was done about them. Nor about links between sites, whose round trip is over 15 ms.

A fifth of `national` (24,000 switches, 4,000 updates a second, seed 4, `--rtt 25,45,60`) on 14 cores, one run each. Both already had the [hello](hello.md). The first met a stall of 213 ms, so its tail says little.

| Median and 90th percentile, ms | A boot's table | Its links | Any flow |
|---|---|---|---|
| Before, no faults | 150, 188 | 80, 147 | 72, 101 |
| After, two controllers crash every 10 s | 74, 180 | 78, 219 | 105, 191 |

## As built

These are the details and figures of the design as it stood at 47547c68.

### Boots and surveys

A switch's reports are numbered, so that none can be replayed, reordered or left out. The agent stores no counter. Instead it claims a new
*boot number* each time that it starts, and counts from zero within it.

The claim is two reports. The first holds a random nonce, and changes no link or flow. The second holds up to 64 links on which the agent has
shaken hands meanwhile: for 15 ms, or about 100 while a neighbour's key is on its way. If the switch has lost its table and has at most 16 flows, it holds those too. So a switch returns in one commit. The agent signs no other report, and countersigns nothing,
until a receipt shows that both are its own. A switch's very first boot is claimed by the nonce alone,
and its links take a second commit.

The agent then shakes hands on its other working links, and makes a *survey*: it reads what the certified view holds about the switch, and
reports what differs. So an orderly restart of the agent, within 10 s, drops no link, and no restart sends a flow again. The survey is repeated about every 15 minutes, and
when more than 65,536 flow deletions wait to be signed. A quiet switch reports at least once a minute, to show that it is alive, and the
plan's first 64 [every 10 s](../docs/using/routes.md#silent-switches).

| Event | What the agent does |
|---|---|
| The plan changes the switch's links, or revokes a neighbour | Tells its homes what it holds, and each proves any difference from its own version. The newest version holds, so a liar can neither delay nor undo it. |
| The plan gives the switch a new key | Controllers stop answering the old key. Restart the agent with the new key; no link drops. |
| The view shows something that it did not sign | Raises `ErrStolenKey`, [contests its key](../docs/design/switches.md#restarts-and-stolen-keys), boots again and mends the view. Its homes tell it of another's boot at once. Otherwise it notices at its next report, or at the next survey if the thief only countersigned. |
| Its reports stand still for about a minute and a half while certificates advance | Boots again |
