# A shorter manual

**The problem.** The manual had grown to 65,530 words by `wc -w`, and over half of it was reference. The aim was under 45,000, with no fact dropped that still holds.
[The first shortening](short-manual.md) had left the protocol's timers in `docs/reference`, and every later fix added a row there. A network engineer who looked up a limit met lanes, windows and credit.
The harms that Cairn does not prevent were spread over many pages.

## Where the words went

| Change | Words |
|---|--:|
| The generated pages: each shared flag and setting is described once, and the long help and examples are left to `--help`. Empty columns went. | −7,000 |
| Timers, budgets and internal limits are now in the journal entry of their decision, under "Details at 0dd39ee7". | about −5,500 |
| The exact rules of the view are now [spec/view.md](../spec/view.md). The manual keeps a link's status, the hold-down and the times of silence. | −1,700 |
| Repeats between pages, reasons that a design page gives too, and pointers were removed. The reference pages of audit, BGP-LS and the console joined their guides. | about −6,300 |

It now has just under 45,000. The first row is counted, and the split of the others is an estimate. So about a third of the gain is text that moved, and not text that went. The journal gained 7,000 words, more than the manual lost to it, since a table moved whole even where a summary stayed behind.
`wc` counts a table's bars as words, and some tables became sentences or lists. Counting only tokens with a letter or a digit, the manual went from 58,339 to about 41,000.

| From | To |
|---|---|
| `protocol.md` | [changing-leader](changing-leader.md), [attacking-lanes](attacking-lanes.md), [one-budget](one-budget.md), [restart](restart.md), [one-timer](one-timer.md), [carriers-and-standbys](carriers-and-standbys.md), [bonds](bonds.md), [relaying](relaying.md), [signature-lanes](signature-lanes.md) |
| `limits.md` | [lanes](lanes.md), [peer-connections](peer-connections.md), [writes-under-load](writes-under-load.md), [verified-reads](verified-reads.md), [mirror](mirror.md) |
| `storage.md` | [checkpoints](checkpoints.md), [old-disks](old-disks.md) |
| `recovery.md`, `plan.md` | [consent](consent.md), [voiding-an-order](voiding-an-order.md), [plan-changes](plan-changes.md), [block-time](block-time.md) |
| `paths.md`, `pipeline.md`, `bridges.md` | [pacing-paths](pacing-paths.md), [after-a-recovery](after-a-recovery.md), [open-vswitch](open-vswitch.md) |
| `flows.md`, `driver.md`, `console.md` | [port-traits](port-traits.md), [driver-reconciler](driver-reconciler.md), [console](console.md) |

## Choices

- **The journal, and not package comments.** The comments already have the rules, and the constants are beside them, so a table there would be a second copy. The view's rules are the exception: stored blocks replay by them for ever, and the checker is written from them, so they must stay current.
- **Harms in one place.** [The limits](../docs/reference/limits.md#what-can-go-wrong) now begin with them. A guide keeps only the instruction, such as "drain it first". Several that a review had listed were gone with source routing: bars, colliding numbers, and `ct` with no zone.
- **Words.** The prose says ingress, egress, admin host and missed waypoint. `bypass` stays only as the name that `audit` prints, and the glossary says so. It also maps `desk` and `complaint`, which help and logs still print.
- **Not done:** writing tables with no spaces round their bars, which would have taken some 3,000 off the count and helped nobody.

## How it was checked

A script listed each old sentence of which no line in the new manual, the moved text or the specification had over half the words. There were about 260. Most were rewordings or pointers.
A dozen that a user needs went back, such as that a switch in doubt makes `audit` exit with 3, and the implementers' went to the journal. Small remarks did go, such as which panels turn grey.
The script cannot see a clause that was lost from a sentence which otherwise stayed. No newcomer has followed the new pages. The commands that remain are unchanged, and `lab/runbook` follows the procedures of `docs/operating`.

## What remains

`commands.md` has 3,900 words, and is the largest page. `upgrade.md` and `moving-a-switch.md`, 1,600 words, are mostly about this release's move to a bridge of its own, and can shrink with the next.
The table of stages in `pipeline.md` uses the code's own names, and a test holds it to them.
