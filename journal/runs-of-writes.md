# A write names the one that it must follow

## The problem

An application's writes have consecutive numbers, and the first write to commit takes a number. A restarted process competes with its own last writes. So its first few could lose their numbers
while the rest kept theirs, and a dead process's write could fill a gap after its successor's. [An earlier fix](bugs/restarted-writer-reorders-writes.md) failed such writes, but only within one service.

## The rule

Under rules version 4 writes form *runs*. A write that names the one before applies only right after that, so one lost number voids the rest of the run, and the client signs it again in order.
A voided write is saved with no entry's hash. Every client, the last release's too, reads that as a number which another holder took.

A second holder must still leap ahead of a busy one, and a leap names no predecessor. It says how many numbers were open instead, and is void if a run began at one of them. A successor's first write begins a run, and a busy rival's writes do not.

| Option | Verdict |
|---|---|
| A new process first fills the whole window with empty writes | Not built. It needs no new rule, but costs each `cairnctl service put` 1,024 writes, a second of its rate. |
| A write that opens a session, and fences the earlier ones | Not built. Every short-lived writer pays a second commit, and two live holders fence each other. |
| A leap is void after any other holder's write | Not built. A busy rival starves it. |
| New fields in `Write` | Designed first, and dropped. A write with an unknown field convicts its carrier, by a proof that is checked without a view. Old and new controllers would judge that proof differently during an upgrade, and after a recovery to before it an honest batch would convict. |
| **The nonce says it** | Chosen. It is neutral under rules 3, so the client need not know which rules hold. One random nonce in two billion has a tag by chance, and is at worst signed again. |

## Cost

Each run's first write stores one more record. A lone Go writer has one run. A voided write counts against the rate, like a refused one.
A second holder's slowest write, beside one that writes 100 times a second and with receipts that take 150 ms, was 1.06 to 1.38 s in 20 runs before, and 1.06 to 1.52 s in 60 after, on the fake clock.

A checker (a model) later counted the voided writes in two records under faults. A sole holder had none in 2,152, though it gave up 401. Two busy holders of one key had 1,336 in 4,408.
It also ran one client under both rules, on the fake clock, with batches of 1 to 6 writes about 120 ms apart, three times each:

| Holders | Rules | Numbers used | Writes saved before their predecessor | p50 | p99 |
|---|---|---|---|---|---|
| One, 200 writes | 3 or 4 | 200 | 0 | 35 ms | 50 ms |
| Two, 400 writes | 3 | 477 to 479 | 32 to 39 | 65 to 72 ms | 90 to 142 ms |
| Two, 400 writes | 4 | 606 to 619 | 0 | 71 to 72 ms | 106 to 154 ms |

So two busy holders pay for their order with 28% more numbers, and one pays nothing. The archive [did not say which writes were voided](bugs/history-hides-superseded-writes.md).

**A wrong guess.** At first a write named its predecessor even if that had been given up. The filler then took that number, and the write was signed twice. It now begins a new run.

Until an upgrade is final the nonce does nothing, so the client keeps the earlier check.

**Since then** no write with operations leaps: see [taking-turns-with-a-key](taking-turns-with-a-key.md).
