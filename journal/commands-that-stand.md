# Every command: does its success stand, and does it destroy only what was meant?

Six cases showed two kinds of bug. A command reported success from a read, while something that the same key had sent was still on its way. Or it removed more than was meant, or removed things and was then refused.
A model read every command and every writing call of the Go client for both.

## Applications

| Command | Success stands? | Destroys only what was meant? |
|---|---|---|
| `Application.Write`, `Begin` | **No**, with a shared key. [Fixed](taking-turns-with-a-key.md). | Yes: one write holds or fails whole. |
| `WaitInForce`, `--wait` | It rests on a write. **It passed a service that was down**; fixed. | |
| `service put` | Yes: it always writes, and its first write begins a run. With no rows it says that nothing was sent. | **A long file could be refused half way**, over a quota that saved services shared. Now rehearsed. |
| `service remove` | Yes: it writes for absent names too. | **A long list removed 256 at a time, and could then be refused** for parting a pair. Now rehearsed. |
| `service apply` | **No**: it compared before any write. It now writes first. **It also claimed a match though another holder had written meanwhile**; it now compares again. | **No**: all removals went first, the check missed refusals, and a file with no rows pruned all. Fixed. |
| `service apply --dry-run` | It claims nothing lasting. | **It disagreed with the run.** Both now use one rehearsal. |
| provision.py | Yes: it always writes, with the next number. | Yes. |

## Operators

| Command | Success stands? | Destroys only what was meant? |
|---|---|---|
| `drain` | Yes: it always commits a change, which takes the turn of any earlier one. | **It took over another crew's drain** of a link that a duct shares. [Fixed](bugs/undrain-duct-ends-other-drains.md). To cut one short needs `--force`. |
| `undrain` | **No**, if it found nothing to end. It [now commits](bugs/undrain-lets-dead-drain-land.md) an empty change. | **No**, for ducts. Fixed, likewise. |
| `plan draft` | It writes a file that names the plan which it follows. "Nothing to change" exits with 1. | **A table with no rows removed all**, as the manual said. It now needs `--force`. Other flags replace one thing, and the signers see each difference. |
| `plan draft --if-changed` | **No**: it succeeded on a stale plan, and while a killed `plan apply` was on its way. It [now reads](bugs/draft-succeeds-on-old-plan.md) linearizably, and knows what its own desk has sent. | |
| `plan sign`, `check`, `export`, `show` | They need no fence: they change a file, or read with a tag. `export` overwrites nothing. | |
| `plan apply`, and so `--revoke`, `--pardon`, `--grant`, `--remove-key` | Yes: it reads that this very change is saved, which cannot be undone. | One change holds or fails whole. It ends only the drains that the signers saw. |
| `plan withdraw` | Yes: it commits, or reads linearizably that the same withdrawal is saved. | It names one change. |
| `upgrade finalize` | It drafts. "Nothing to finalize" exits with 1, and rules never go back. | |
| `recover begin`, `seal`, `unseal`, `sign`, `apply` with a controller, `vouch`, `rekey` | They write a local folder, and send nothing that could land later. Only their command layer was read. | A loss needs `--accept-loss`, and `unseal` needs `--abandon`. |
| `recover draft`, `apply` and `withdraw` from a desk | Yes: each succeeds only on the survivors' own seals, consents or renunciations, and never from a read. Only their command layer was read. | Nobody is moved until all are sealed and enough have consented. |
| `backup`, `restore`, `init`, `join`, `keygen`, `cairn-agent` | They send no write to the cluster's log. | Not examined here. |

**What is left.** A reader's key cannot sign anything that takes a change's turn. So `--if-changed` cannot know of a change that *another* admin host has sent in the last two minutes. Only `plan withdraw` stops that.
A file that is cut off after some of its rows cannot be told from one that was meant so.

## The rehearsal

`service apply` had its own copy of the view's rules, in 100 lines. It missed guests, ownership that a removal gives up, saved services in the quotas, and pairs that a removal parts.

| Option | Verdict |
|---|---|
| Mend the copy | Two cases were of its gaps, and reading it found two more. |
| Load a `Copy` of the view | It brings 2 million flows along. |
| A call in which a controller rehearses | A new call, which three must answer alike, and a reader's way to load them. |
| **Fetch the proved records of services, and run the view's own `applyWrite`** | Chosen. The copy is deleted. |

On seven local controllers that shared three cores, three runs each in turn with 17bc9f12: a dry run of 600 rows beside 50,000 services took 0.49 to 0.57 s, against 0.43 to 0.47.
An `apply` of three or four rows took 0.18 to 0.30 s, against 0.15 to 0.29.

## The first write

An empty write begins no run, so it would not stop a leap from a client of 17bc9f12. The write removes the service `nothing` on the condition that it is absent, which changes nothing either way.
Conditions on each row were weighed again and left out: they would make a run stop half way, after it had changed things.
