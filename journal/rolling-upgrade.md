# Upgrading one controller at a time, and going back

## The problem

A new program [moved the view to its own rules](rules-version.md) in its first block. So old and new controllers could not connect, all seven had to restart together, and going back was a recovery that lost all that was saved since.
A review (by a model) showed with a patch of 16 lines that the release 5be4ffd7 could run beside a program that keeps to its rules. It also finalized with three controllers old: commits nearly stopped, while `status` said "7 of 7".

## Who moves the rules

| Option | Verdict |
|---|---|
| The leader takes the lowest version that is reported, as etcd does | One liar vetoes it. The way back would also end by itself at the last restart. |
| Controllers log what they know, and the view moves at 2f+1 | A new kind of entry, which 5be4ffd7 calls a lie. The way back ends at the fifth restart. |
| **The operators sign a change, and the plan names the rules** | No new kind of message or entry. The signatures, the expiry, the withdrawal and the reader's hand-in all come with it. A liar that holds the signed file cannot commit it. |

I (a model) built only the last. The earlier entry turned it down since both sets of rules stay live. That is the price: code asks `Rules() >= evidence.Rules4`, of the view, or of the plan where it has no view.

**Where the move lies.** The simple place is the start of the block after the change. But 5be4ffd7 would then meet a certified block with a change that it cannot parse, and take its peers for liars. It stops cleanly only at a block that *begins* with a move.
So `derive.Cut` makes the block, sees that the plan now names later rules, and makes it again with the move in front. That costs one block's work, once. The entries of that one block are verified under the old plan, and applied under the new rules.

A block that came whole used to be free to move to any known rules, which was harmless while every program moved at once. `derive.Block` now refuses a move that its plan does not name.

**A new cluster** names rules 4 in its founding plan, since nothing else tells it from one that 5be4ffd7 founded. That changed every seeded cluster's name, which I feared for the simulator's stored seeds. They all still pass; I did not check that each still reaches its old bug. A plan that names nothing means 3, so views under 1 and 2 move to 3 as before.

## Who is ready

- The plan does not list mirrors. My first design had `--mirror ADDRESS`, as a recovery's draft has. That misses the mirror that nobody remembers, and `plan apply` would have sent a token to addresses out of an unsigned file.
  But every follower polls every controller, so **the controllers name them**, and `cairnctl` believes what f+1 say. That finds `Client.Copy` programs too. A stopped mirror is not seen; it refuses clearly when it starts.
- `--force` covers only the harms that the last refusal showed. With a harm for each controller, two liars could take turns to claim that they are old, and veto for ever. So the harm names nobody, and the bound of f is a refusal that no flag lifts.
- Liars that claim to be ready gain nothing unless the operators also leave others behind. Then liars and old ones add up, as any failures do.
- The change comes by itself, and follows the operators' last one. So a change of members or a recovery after the draft voids it, and cannot slip an old controller in.

## Trials

On four cores of a busy machine unless stated, with the real programs of 5be4ffd7. Each ran once, or as often as it says.

| Trial | Result |
|---|---|
| Seven controllers forward, back, forward and finalized; 100 updates and 40 writes a second from old agents and clients; one liar | 6,000 of 6,000 updates, no violation, and a longest gap of 270 ms. The worst 5 s had a p99 of 554 ms, with other tests on the same cores. |
| The same: how long it took | 94 s, and the load lasted 60. The test's load now lasts 120 s, and it is "not judged" if that is too short. |
| The test, with 50 updates and 20 writes a second, twice | Finalized after 38 and 40 s, with nothing lost. The worst 5 s had a p99 of 136 ms, and of 1,120 ms with three failed reads while four old releases were being compiled. |
| The test on two cores, beside two busy loops | Every check held. It finalized after 169 s, so it was "not judged". |
| Four controllers by the manual, with a pardon, two recoveries, restores and an archive on both sides | Passed five of five on half a core. |
| Why do 73 services end "off their routes"? | Not the upgrade: 5be4ffd7 alone leaves 74 on that workload. |
| Finalize with three of seven old, by a `cairnctl` with the check cut out | About one version a second for two minutes, until the hand-in lapsed. Then all went on under rules 3, with nobody convicted. `status` said "7 of 7" in two looks of four. |
| The same, once controllers say which rules a change in their hands needs | "4 of 7" at best in four looks, and the old ones are named. |
| 1,000 seeds of the simulator: releases change at random around the move, with up to two liars | No fork, and each finalized once all were upgraded. |
| `spec/upgrade.pml` | Holds. It forks if the old release drops a lock that it cannot read, so halting on that lock is needed. |

I expected `status` to be right by itself, since an old controller halts. But with over f old the move is never locked, so nobody halts. Each term still saved about one version, which kept them fresh half of the time.

5be4ffd7 logs the finalizing change as an offence of each peer that carries it. That cannot convict, as no proof covers changes. This release leaves out a signed change to unknown rules, and blames nobody.

The simulator's old release is this code with a lower limit. It shows that the protocol is right, not that the formats are. Only `lab/runbook`, with the real programs, shows that.

## What no version of the rules can change

A proof that an entry is malformed is checked with no view. So **`evidence.Parse` must give every input the verdict that 5be4ffd7 gives it**, under any rules. A new field in a report breaks that both ways, as I found by parsing the same bytes with both trees:

| Input | 5be4ffd7 | With `Flow.entry` as field 6 | Harm in a mixed cluster |
|---|---|---|---|
| An ordinary flow with junk in field 6 | well-formed | malformed | With one stolen switch key, new controllers convict the honest old one that forwards it. A stored block that holds it does not replay. |
| A flow of table 255 with an entry | malformed | well-formed | A liar's batch gives a proof that only old controllers take, so they make other blocks than the new ones. |

New content has to travel in what was already well-formed, and get its meaning when it is applied. Entries now do. `TestUpgradeKeepsWhatIsMalformed` has both trees parse each message of an entry with one more field, and fails on the tree that had field 6.

## Where forwarding must hook in

A decision needs only f+1 matching signatures, so three old and three new controllers would each certify their own. Today one deriver runs under both rules, and decisions are signed as before. The release that replaces the deriver keeps no old one, and must do these:

1. **Derive nothing under rules 3.** In `dispatch.Dispatcher.next`, pass over each version whose `View.Rules()` is below 4. Go by the round's own view, not the head. Old controllers go on deciding while f+1 of them are left, and then the installed rules stand still.
   The first round under rules 4 must read the whole view, as the first after a start does.
2. **Sign under the version.** `decision.Sign` and `decision.Signed` use `keys.Decision`; give them a new purpose. `Dispatcher.gather` then counts no old signature, and `ReplayGuard.Admit` takes no old seal, which matters for an agent that is upgraded early.
3. **Put the new seal in a new field of `pb.Decision`.** An old agent ignores a decision with no seal, but takes one whose signatures fail for its home's lie. Decisions are no log entries, so a new field is safe there.
   Shares go out only from `Dispatcher.sign`, so none is sent under rules 3. `Dispatcher.Receive` must drop an old controller's without calling it an offence.
4. **Status under rules 3** cannot come from the new deriver. It is run by `query/census`, `query/api`, `mirror` and `client/ownroutes.go`. They should say that the upgrade is not finalized, and not that services are down.
5. **A recovery from before the move returns to rules 3**, so decisions stop until the operators finalize again.
6. `TestUpgradeAndGoBackUnderLoadWithALiar` keeps old agents to its end, and its applications' services then stop carrying. It will need a last pass that upgrades the switches. The manual's steps 4 and 6 need the warning that paths are not repaired in between.
